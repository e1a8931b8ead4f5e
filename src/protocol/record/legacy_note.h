// A record without notaries has one witness, and no quorum's note to show that it has gone back. So its
// primary's own disk notes the progress of each reply first, unless that disk has stopped.
#pragma once

#include <deque>

#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

class LegacyNote {
 public:
  LegacyNote(const Context& context, Term term) : context_(context), term_(term) {}

  void on_epoch_end(Index index, uint64_t progress) { epochs_.push_back({index, progress}); }
  void tick(Index acknowledged, Time now);  // all replicas hold that much, so every successor will
  void on_synced(const Mark& mark);

  Index covered() const { return has_stopped_ ? UINT64_MAX : synced_; }  // replies may be released up to here

 private:
  struct Epoch {
    Index end = 0;
    uint64_t progress = 0;
  };

  Context context_;
  Term term_;
  Epoch due_;                 // the last that all replicas hold
  std::deque<Epoch> epochs_;  // after that
  bool is_asking_ = false;
  Index asked_ = 0;
  Index synced_ = 0;
  Time ticked_{};
  Duration waited_{};         // for the one that was asked
  bool has_stopped_ = false;  // until a note is quick again
};

}  // namespace ccr::protocol
