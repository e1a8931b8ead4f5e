// How to read a legacy record: one without notaries, as releases up to 0.5.0 stored. No copy acts on one.
// `ccr recover --hosts` finds the last, and replaces it. See journal/one-protocol.md.
#pragma once

#include "protocol/record/record.h"

namespace ccr::protocol {

// All that one host knows of a workload: from its copies, its notes of ended ones, and its notary.
struct HostAnswer {
  std::string host;
  std::optional<Record> record{};  // the latest
  Term term = 0;                   // the highest that a copy has accepted
  uint64_t progress = 0;           // that was released in that record's generation
  std::vector<CopyId> copies{};    // that it has or had, by which it is known under another name

  void add(const Record& known, uint64_t released = 0);
  bool speaks_for(const Member& member, const Record& asked_about) const;
};

// Only a record's members can have replaced it. So it is the last if etcd holds it, all their hosts have
// answered with their disks, and none that answers knows a later one.
struct HostsVerdict {
  std::vector<std::string> awaited;  // those hosts that have not answered so
  std::optional<Record> later;
  bool has_later_term = false;
  uint64_t progress = 0;  // whoever goes on from the record must hold this much

  bool is_last() const { return awaited.empty() && !later && !has_later_term; }
};
HostsVerdict weigh_answers(const Record& record, const std::vector<HostAnswer>& answers);

// Those releases noted Streams::progress in place of marks. The record that opens their data carries it as a
// floor of term 0, until a primary that has it all sets a real one.
inline Mark progress_as_floor(uint64_t progress) { return {0, progress}; }
inline uint64_t progress_in(const Mark& floor) { return floor.term == 0 ? floor.index : 0; }

inline constexpr std::string_view kIsUnopened =
    "an earlier release stored it without notaries: start every host with this one, and run `ccr recover "
    "--all "
    "--hosts LIST`";

std::vector<Member> members_and_bridge(const Record& record);

// Within a generation, a record with notaries is later than any without.
bool is_later(const Record& one, const Record& than);

void add_ancestor(const Record& last, Record& next);  // for descended_from
// Stands among the ancestors for any version after `last` that has the same witness. Under one with another,
// replies may have passed that witness by.
uint16_t digest_of_unseen_swap(const Record& last);
// Whether they show that neither came of the other, so that etcd must have gone back between them. Two that
// have notaries never do.
bool are_forks(const Record& one, const Record& other);

// What to swap for the legacy record `stored`, if `known` was seen before that was read, and shows that etcd
// has gone back. It halts the workload until `ccr recover`. Nothing if `known` can simply be put back.
std::optional<Record> objection(const Record& known, const Record& stored);

// How far a primary or standby of a legacy record knew replies to have gone.
struct OldNote {
  WorkloadId workload = 0;
  CopyId author = 0;
  uint64_t generation = 0;
  Term term = 0;
  uint64_t progress = 0;
};

}  // namespace ccr::protocol
