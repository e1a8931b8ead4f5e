// The keys by which only one workload gets a port or an address. A claim is written with the record that
// needs it, and counts only while its owner's sealed record has it, or a swap to that is unsettled. So one
// that is left behind harms nobody: whoever meets it drops it. One under a lease is a running
// command's, and counts too. The calls block.
#pragma once

#include <thread>

#include "base/hash.h"
#include "directory/directory.h"

namespace ccr::directory {

struct Claim {
  std::string what;      // as in Spec::claims
  protocol::Spec owner;  // only its name and id
  std::string key;
  int64_t revision = 0;
  bool is_leased = false;
};

// Claims for a swap that another process is to make. They end with this, or soon after its process, unless
// that swap or tidy_claims has made them last.
class Reservation {
 public:
  explicit Reservation(Directory& directory) : directory_(directory) {}
  ~Reservation();

  Result<> take(const protocol::Spec& spec);  // once; fails if another workload has any

 private:
  Directory& directory_;
  const int64_t lease_ = static_cast<int64_t>(random_id() >> 1 | 1);
  std::jthread renewer_;
};

// Those that `spec` needs, and that name another workload.
Result<std::vector<Claim>> claims_in_the_way(Directory& directory, const protocol::Spec& spec);

// `owner` is a sealed lookup of its owner, made since. Drops the claim if that shows it to be void, unless
// either has changed meanwhile.
Result<> drop_if_void(Directory& directory, const Claim& claim, const protocol::Lookup& owner);

// Drops that workload's void claims, and writes those that 0.6.0 left out. `sealed` is as `owner` above.
Result<> tidy_claims(Directory& directory, const protocol::Spec& workload, const protocol::Lookup& sealed);

}  // namespace ccr::directory
