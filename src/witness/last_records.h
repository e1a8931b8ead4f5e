// The last legacy record of each workload that a primary or standby on this host knew, as releases up to
// 0.5.0 kept it. Once that copy is gone, it shows how far the copy went without etcd.
#pragma once

#include "witness/record_folder.h"

namespace ccr::witness {

class LastRecords : public RecordFolder {
 public:
  explicit LastRecords(const Path& data) : RecordFolder(data / "records", replaces) {}

 private:
  static bool replaces(const protocol::Record& record, const protocol::Record* kept) {
    return !record.has_notaries() && (kept == nullptr || record.version > kept->version);
  }
};

}  // namespace ccr::witness
