// The last record that a witness saw, which `ccr recover` asks for after etcd is lost.
#pragma once

#include "witness/background.h"
#include "witness/folder.h"

namespace ccr::witness {

Result<std::optional<protocol::Record>> load_record(const Folder& folder);

class RecordFile {
 public:
  RecordFile(Folder folder, Background& background) : folder_(std::move(folder)), background_(background) {}

  // Does not block. A thread writes the latest one, even if the store is dropped meanwhile.
  void save(const protocol::Record& record);

 private:
  std::optional<protocol::Record> take_pending();

  const Folder folder_;
  Background& background_;
  std::mutex mutex_;
  std::optional<protocol::Record> pending_;
  bool running_ = false;
};

}  // namespace ccr::witness
