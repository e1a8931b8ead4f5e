// Finds the messages that answer one ResendRequest, a few at a time, so that a long one delays nobody else.
#pragma once

#include <algorithm>
#include <array>
#include <forward_list>
#include <span>

#include "guests/matcher/history.h"

namespace ccr::matcher {

class Resend {
 public:
  static constexpr size_t kEventsPerStep = 32;
  static constexpr size_t kHistoryBytesPerMarkByte = 64;  // at least

  // `newest` is the session's last event, and `next_sequence` its next number.
  Resend(uint64_t first, uint64_t last, History::Position newest, uint64_t next_sequence)
      : next(first), first_(first), last_(last), cursor_{newest, next_sequence - 1} {}

  // Events only point back, so the search goes from the newest to `first`, and leaves marks on its way.
  bool is_searching() const { return cursor_.position != 0; }
  void search(const History& history);  // one step; throws std::bad_alloc

  // After that, one step: the next events, oldest first. Those that were overwritten meanwhile are left out.
  using Events = std::array<History::Event, kEventsPerStep>;
  bool has_more() const { return !marks_.empty(); }
  std::span<const History::Event> peek(const History& history, Events& room);
  void pop() { marks_.pop_front(); }

  uint64_t first() const { return first_; }
  uint64_t last() const { return last_; }
  uint64_t last_lost() const { return last_lost_; }  // numbers up to this may have had reports; 0 if none
  void note_loss(uint64_t sequence) { last_lost_ = std::max(last_lost_, sequence); }

  uint64_t next;  // the number that is to be sent next

 private:
  friend struct SavedState;

  struct Mark {
    History::Position position;
    uint64_t highest_sequence;  // that the event there can have
    size_t count = 0;           // of the events from there back
  };

  uint64_t first_;
  uint64_t last_;
  Mark cursor_;
  std::forward_list<Mark> marks_;  // oldest first
  uint64_t last_lost_ = 0;
};

}  // namespace ccr::matcher
