// What operators ask of a running program: kSignal and kReadFile. An answer is output like any other, so it
// waits for its epoch's release. A query belongs to one term, and is dropped unanswered with its primary.
#pragma once

#include <deque>
#include <functional>

#include "base/error.h"
#include "base/event.h"

namespace ccr::protocol {

class Queries {
 public:
  using OnAnswer = std::function<void(Result<Bytes>)>;
  static constexpr size_t kMaxAnswerSize = 512 * kMiB;

  using Id = uint64_t;
  void add(EventKind kind, Bytes data, OnAnswer on_answer, Id id = 0);  // that must not call back
  bool withdraw(Id id);  // false if the guest has it already, and may yet act on it

  // They go to the guest one at a time, so that there is only one answer to hold.
  std::optional<Event> next() const;
  void on_fed(uint64_t event_number) { fed_as_ = event_number; }  // counted from 1
  void on_output(const Event& event);
  void on_released(uint64_t events);

 private:
  struct Query {
    EventKind kind;
    Bytes data;
    OnAnswer on_answer;
    Id id = 0;
  };

  std::deque<Query> waiting_;
  std::optional<uint64_t> fed_as_;  // the first of them
  Result<Bytes> answer_;
};

}  // namespace ccr::protocol
