// The files of a primary's bridge, while it grows. It belongs to the copy's thread, and no call blocks: other
// threads make the files, write them, and dispose of them once this is dropped.
#pragma once

#include "copy/disk_storage.h"
#include "copy/services.h"

namespace ccr::copy {

class BridgeWriter {
 public:
  BridgeWriter(Services& services, net::Loop& loop, const protocol::Member& member,
               const protocol::Record& record, const protocol::Position& base);
  BridgeWriter(const BridgeWriter&) = delete;
  BridgeWriter& operator=(const BridgeWriter&) = delete;
  ~BridgeWriter();  // hands the bridge back, unless it was discarded

  void append(const protocol::Entry& entry, protocol::Index released);
  void remember(const protocol::Record& record, protocol::CopyId writer);
  void flush();  // after each batch of those
  void discard() { discarded_ = true; }

  std::optional<Result<protocol::Index>> stored();  // nothing until the files exist; an error is final
  uint64_t disk_bytes() const { return storage_ ? storage_->disk_bytes() : 0; }

 private:
  Services& services_;
  net::Loop& loop_;
  Path path_;
  protocol::Index base_;
  protocol::Record record_;
  std::future<Result<std::unique_ptr<witness::Store>>> created_;
  Result<> health_;
  std::optional<DiskStorage> storage_;
  bool discarded_ = false;

  // For the next flush.
  std::vector<protocol::Entry> entries_;
  bool record_is_new_ = true;
  protocol::Index released_ = 0;
};

}  // namespace ccr::copy
