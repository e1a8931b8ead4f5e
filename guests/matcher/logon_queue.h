// The Logons whose passwords wait to be checked. A check takes milliseconds, in which nothing else is served,
// so the checks get a fifth of the time at most.
//
// Addresses from which a password was lately wrong come after the others. Further tries from there for that
// same name come last, and get a 200th of the time. So a flood holds up neither trading nor others' logons.
//
// Within each of those lanes, a name gets one check in a round from each address, and none more once it was
// right.
#pragma once

#include <ccr/guest.h>

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "guests/matcher/credentials.h"
#include "guests/matcher/reserve.h"

namespace ccr::matcher {

uint32_t hash_of_address(ccr_conn id);

class LogonQueue {
 public:
  explicit LogonQueue(Reserve& reserve) : reserve_(reserve) {}

  // Each is false if there is no room. `input` is the Logon, or a whole message that has followed it.
  bool join(ccr_conn id, std::string_view name, std::string_view input);
  bool keep(ccr_conn id, std::string_view input);

  bool empty() const { return waiting_.empty(); }
  bool has(ccr_conn id) const { return waiting_.contains(id); }
  bool will_serve(ccr_conn id) const;            // it waits, and not among the last, who may do so for ever
  std::string_view input_of(ccr_conn id) const;  // empty unless it waits
  std::string leave(ccr_conn id);                // returns that

  void for_each(auto visit) const {  // in the order of their turns
    for (const Turns& lane : lanes_) {
      for (const auto& [round, id] : lane) visit(id);
    }
  }

  std::optional<ccr_conn> next_turn(int64_t now_ms);  // which must then leave
  bool may_check(int64_t now_ms);  // one that is logged on. Those take turns with the queue.
  bool check(ccr_conn id, const Credential& trader, std::string_view password, int64_t now_ms);

 private:
  enum Lane : uint8_t { kClean, kAddressFailed, kNameFailed, kLanes };
  using Turns = std::multimap<uint64_t, ccr_conn>;  // by round
  struct Applicant {
    std::string input;
    uint16_t address = 0;  // these three are hashes
    uint16_t address_and_name = 0;
    uint16_t name = 0;
    Lane lane = kClean;
    Turns::iterator place;
  };

  Lane lane_of(const Applicant& applicant, int64_t now_ms) const;

  Reserve& reserve_;
  std::unordered_map<ccr_conn, Applicant> waiting_;
  std::array<Turns, kLanes> lanes_;
  std::vector<uint32_t> suspect_until_;    // in Unix minutes, by hash; empty until the first Logon
  std::vector<uint64_t> last_rounds_;      // given out, by the hash of an address and a name
  std::vector<uint64_t> admitted_rounds_;  // by that of a name
  uint64_t round_ = 0;
  uint64_t highest_round_ = 0;
  bool session_waits_ = false;  // since the last check
  bool session_went_last_ = false;
  int64_t next_check_ms_ = 0;
  int64_t next_retry_ms_ = 0;  // for the last lane
};

}  // namespace ccr::matcher
