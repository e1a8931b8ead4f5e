// What one host knows of the claims on one workload's archives (A4). No I/O.
//
// Each claim, and each end of one, raises its archive's count. So of two words the one with the higher count
// is the later, by whatever way they came.
#pragma once

#include <map>

#include "protocol/record/record.h"

namespace ccr::archive {

struct ClaimNews {
  std::string url;
  uint64_t claims = 0;       // as in the log's last object
  bool is_replaced = false;  // by the last of those
  bool operator==(const ClaimNews&) const = default;
};
void to_json(nlohmann::json& json, const ClaimNews& news);
void from_json(const nlohmann::json& json, ClaimNews& news);

class ClaimLedger {
 public:
  enum class Source : uint8_t {
    kStore,  // its sender has just read that
    kHost,
  };

  bool note(const ClaimNews& news, Source source);  // returns whether anything has changed

  // The archive for which that record must be halted, as the record knows it. Empty if there is none.
  std::string halt_for(const protocol::Record& record) const;
  std::vector<ClaimNews> all() const;

 private:
  std::map<std::string, ClaimNews> known_;  // by URL
};

}  // namespace ccr::archive
