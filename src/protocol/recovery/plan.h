// What `ccr recover` should write for a workload, given the evidence (R11). Pure functions.
#pragma once

#include "protocol/recovery/evidence.h"
#include "protocol/recovery/extension.h"

namespace ccr::protocol::recovery {

struct Recovery {
  enum class Kind : uint8_t {
    kNotNeeded,  // its primary runs, under the record that etcd has
    kPutBack,    // its primary runs, and etcd only lacks `record`
    kSafe,       // every released reply is in the replicas of `record`, or in its bridge
    kForced,     // replies may be lost, and clients are reset; `record` still needs start_generation
  };
  Kind kind = Kind::kNotNeeded;
  Record record;
  // The last record. If it has notaries, then unless forced it must first be in etcd, and proven the latest.
  // If not, `record` still needs its first, who also seal it.
  Record parent;
  std::string source{};             // the copies that it goes on from
  std::string doubt{};              // why it had to be forced
  std::string loss{};               // and what that may cost
  Mark reach{};                     // of the copy that force takes
  bool passes_over_a_copy = false;  // one that has failed, and goes further
};

// With `force` it is still not kForced wherever that is possible. The evidence must not be empty. Where its
// copies have gone two ways, force needs `side`, a host with a copy of the way that is to go on.
Result<Recovery> plan_recovery(const Evidence& evidence, bool force, const std::string& side = "");

// The record of a safe plan, for a command that only reads its witness. A legacy record needs no list of
// hosts for that while its primary and standby still run.
Result<Record> find_safe_record(const Evidence& evidence);

struct BestCopy {
  Member member;
  std::string loss;
};
// For a new workload to start from. Of those that no primary runs, it is the one that force would take.
Result<BestCopy> choose_copy(Evidence evidence, const std::string& side);

// The dry runs to ask of witnesses if no plan is safe, before planning again (W6).
std::vector<Extension> plan_extensions(const Evidence& evidence, bool force);
// The real ones that a plan rests on. Each of `rehearsed` has led to its `least`.
std::vector<Extension> needed_extensions(const Evidence& evidence, const Recovery& plan,
                                         std::vector<Extension> rehearsed);

// Gives a forced record its notaries and an id, by which the later of two forced recoveries wins even if
// neither saw the other.
void start_generation(Record& forced, std::vector<Notary> notaries, uint64_t unix_ms, uint64_t random);

// The in-sync replicas that are known to hold all that was released under that record (W5), the furthest
// first. It fails, and says why, if there is none.
Result<std::vector<const CopyAnswer*>> trusted_replicas(const Evidence& evidence, const Record& record);

// Whether no primary can be running under a later record than the last, whatever etcd has forgotten.
bool has_no_unknown_primary(const Evidence& evidence);

// Whether its guest has not run since its timer crashed it.
bool was_stopped_by_timer(const Record& last);

// Whether a notary says that it was deleted. Without notaries it looks so if it cannot go on safely, and the
// hosts of its primary and standby have forgotten it, as far as they answer.
bool is_forsaken(const Evidence& evidence);

}  // namespace ccr::protocol::recovery
