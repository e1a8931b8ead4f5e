// One seed's run: it draws a cluster and its faults, heals them, and requires the workload to come back.
#pragma once

#include <array>

#include "tests/sim/world.h"

namespace ccr::sim {

enum class Ending : uint8_t {
  kQuiet,
  kSingleFault,
  kPowerCuts,
  kHealed,
  kRecovered,
  kForced,
  kForcedForNotaries,
  kForcedForRivals,
  kCopiesDestroyed,
  kRollbackUnnoticed
};

inline constexpr std::array kEndingNames{
    "had no fault or only a narrow link, and no failover",
    "had one fault, and paused under a second",
    "lost power host by host, and came back unaided with nothing lost",
    "had many faults, and were protected again",
    "needed `ccr recover`, which lost nothing",
    "needed `ccr recover --force`, since no recorded copy had every reply",
    "needed it, since too few notaries had their disks",
    "needed it, since etcd went back and rival records split the signatures",
    "lost every copy, and served nothing more",
    "believed a rolled-back disk, with a second disk's fault",
};

struct Outcome {
  Ending ending = Ending::kQuiet;
  Duration pause{};  // of a single fault
  Duration simulated{};
  uint64_t fingerprint = 0;  // equal in two runs only if they made the same choices

  bool operator==(const Outcome&) const = default;
};

Outcome run(uint64_t seed, Trace trace, bool has_address = false);  // throws a Violation
// A storm, with all hosts on two disks. It throws as run() does.
void run_on_shared_disks(uint64_t seed, Trace trace);
// Many faults for a workload that is to survive a rack. Once it is back, a rack is lost for good.
void run_across_racks(uint64_t seed, Trace trace);

}  // namespace ccr::sim
