// Asks all of a host's copies about themselves at once, and does not wait long for one whose thread is stuck.
// Any thread may call.
#pragma once

#include "host/copies.h"

namespace ccr::host {

class Census {
 public:
  struct Answer {
    protocol::Role role = protocol::Role::kPrimary;
    bool filling = false;
    uint64_t disk_bytes = 0;
    std::optional<control::CopyReport> report;  // none while its guest starts
  };
  struct Row {
    CopyRef copy;
    Answer answer;  // if it is stuck: the last that it gave, which still tells what room it takes
    bool stuck = false;
  };

  explicit Census(Copies& copies) : copies_(copies) {}

  std::vector<Row> take();

 private:
  // A copy has one open question at most, so none pile up for a stuck one, and it is waited for only once.
  struct Question {
    CopyRef copy;
    std::shared_future<Answer> answer;
    Time deadline;
    Answer previous;
  };
  static Question ask(const CopyRef& copy, Answer previous);
  std::map<protocol::CopyId, Question> ask_all();

  Copies& copies_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Question> questions_;
};

}  // namespace ccr::host
