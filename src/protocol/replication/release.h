// What a primary's output waits for: its in-sync replicas (R2), in the boots that the record names (W1), a
// second disk (W6), and the notaries' note while only one witness has it (W4). An unsettled swap may be the
// record by now, so output must satisfy each of those too (N4).
#pragma once

#include "protocol/replication/notes.h"
#include "protocol/replication/second_disk.h"

namespace ccr::protocol {

class Release {
 public:
  Release(const Context& context, Term term, const Followers& followers, const Holding& holding,
          const SecondDisk& second_disk)
      : context_(context),
        term_(term),
        followers_(followers),
        log_(holding.log),
        second_disk_(second_disk),
        notes_(context, term) {}

  void on_epoch_end(Index index) { epoch_ends_.push_back(index); }
  void on_noted(const Mark& mark, const Signature& signature) { notes_.on_answer(mark, signature); }
  // Heirs start from that entry, and must reach every note and floor (R14, W5). Later epochs are empty.
  void stop_at(Index checkpoint) { limit_ = std::min(limit_, checkpoint); }
  void go_on() { limit_ = UINT64_MAX; }
  Time tick(Time now);  // before anything is released

  // The index through which output may be released now. Nothing while the lease has lapsed.
  std::optional<Index> releasable(Time now) const;
  // Stops the process unless the promises allow that. It goes by the record, and shares no code with the
  // above.
  void check_release(Index index, Time now) const;
  // For a record whose in-sync replicas all hold that entry (W2). Nothing if that is too little.
  std::optional<Mark> floor(Index held) const;
  Index acknowledged() const { return acknowledged_; }
  // No reply and no recruit waits for the log up to here.
  Index needed_after(Index released, bool is_repairing, Time now) const;

  const Follower* restarted_witness() const;  // in sync, but the record names another boot
  const Notes& notes() const { return notes_; }
  bool is_stuck(Time now) const;

 private:
  template <typename Condition>
  bool holds_for_all_records(const Condition& condition) const;
  const Follower* restarted_witness(const Record& record) const;
  std::optional<Index> held_by_all() const;
  Index proven() const;

  Context context_;
  Term term_;
  const Followers& followers_;
  const Log& log_;
  const SecondDisk& second_disk_;
  Notes notes_;
  Index acknowledged_ = 0;        // the last epoch of this term that all in-sync replicas hold, by its end
  std::deque<Index> epoch_ends_;  // after that
  Index limit_ = UINT64_MAX;
};

}  // namespace ccr::protocol
