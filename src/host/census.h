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
    uint64_t full_load_bytes = 0;               // of disk, that a witness of the record should have
    uint64_t resident_bytes = 0;                // of a primary's image
    std::optional<control::CopyReport> report;  // none while its guest starts
    Time given{};
    std::weak_ptr<void> rest{};  // that it was given in
  };
  struct Row {
    CopyRef copy;
    // If it is stuck: the last that it gave, which still tells what room it takes.
    std::shared_ptr<const Answer> answer;
    bool stuck = false;
  };

  explicit Census(Copies& copies) : copies_(copies) {}

  // The copies that `needs_news` picks are asked now. For the others, a recent answer will do.
  using Filter = std::function<bool(const CopyRef&)>;
  std::vector<Row> take(const Filter& needs_news);
  uint64_t resident_bytes(protocol::CopyId primary);  // by its last answer; it does not block
  // By which a disk with so much free is too small for those witnesses at full load.
  static uint64_t disk_shortfall(const std::vector<Row>& rows, uint64_t free_bytes);

 private:
  // A copy has one open question at most, so none pile up for a stuck one, and it is waited for only once.
  struct Question {
    CopyRef copy;
    std::shared_future<std::shared_ptr<const Answer>> answer;
    Time deadline;
    std::shared_ptr<const Answer> previous;
  };
  static Question ask(const CopyRef& copy, std::shared_ptr<const Answer> previous);
  std::map<protocol::CopyId, Question> ask_all(const Filter& needs_news);

  Copies& copies_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Question> questions_;
};

}  // namespace ccr::host
