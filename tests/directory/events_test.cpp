// Reading the newest events, against a plain sort of all of them.
#include <gmock/gmock.h>

#include <random>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using directory::LoggedEvent;

constexpr int64_t kDayMs = std::chrono::days(1) / 1ms;

class Events : public ::testing::Test {
 protected:
  // As version 0.3.2 did, with no index.
  void store_unindexed(const std::vector<LoggedEvent>& events) {
    directory::Txn write;
    for (const LoggedEvent& event : events) {
      const std::string key = fmt::format("/ccr/events/{:015}-{:016x}", event.unix_ms, all_.size());
      write.then.push_back(directory::txn::put(key, directory::encode_value(event)));
      all_.push_back(event);
      if (write.then.size() == 128 || &event == &events.back())
        must(directory_.etcd().commit(std::exchange(write, {})));
    }
  }

  void add(const LoggedEvent& event) {
    must(directory_.add_event(event));
    all_.push_back(event);
  }

  void expect_newest(const std::string& workload, size_t limit) {
    std::vector<LoggedEvent> wanted = all_;
    std::erase_if(wanted, [&](const auto& event) { return !workload.empty() && event.workload != workload; });
    std::ranges::sort(wanted, {}, [](const auto& event) { return std::tie(event.unix_ms, event.text); });
    wanted.erase(wanted.begin(), wanted.end() - static_cast<ptrdiff_t>(std::min(limit, wanted.size())));
    EXPECT_TRUE(must(directory_.events(workload, limit)) == wanted) << workload << " " << limit;
  }

  TestEtcd etcd_;
  directory::Directory& directory_ = *etcd_.directory;
  std::vector<LoggedEvent> all_;
  const int64_t now_ms_ = std::chrono::system_clock::now().time_since_epoch() / 1ms;
};

TEST_F(Events, TheNewestAreFoundInAnyMixOfVersionsAndBursts) {
  std::mt19937 random(1);
  int made = 0;  // orders the events of one millisecond, as their keys do
  const auto event_at = [&](int64_t unix_ms) {
    return LoggedEvent{fmt::format("w{}", random() % 12), "", fmt::format("{:05}", ++made), unix_ms};
  };
  for (int64_t step = 1; step <= 120; ++step) add(event_at(now_ms_ - step * (kDayMs / 20) - 1));
  std::vector<LoggedEvent> old{event_at(5), event_at(now_ms_ + 400 * kDayMs), event_at(now_ms_ - 4 * kDayMs)};
  for (int64_t step = 0; step < 2100; ++step) {
    old.push_back(event_at(now_ms_ - 2 * kDayMs));  // more than a page in one millisecond
    old.push_back(event_at(now_ms_ - 2 * kDayMs + 1000 + step * 7));
  }
  store_unindexed(old);
  for (const char* workload : {"", "w1", "w11", "none"}) {
    for (const size_t limit : {1, 100, 100'000}) expect_newest(workload, limit);
  }
}

TEST_F(Events, OneWorkloadsAreReadWithoutTheOthers) {
  add({"book", "", "created", now_ms_ - 1});
  add({"other", "", "created", now_ms_});
  const auto stored = must(directory_.etcd().read({directory::txn::get_prefix("/ccr/events/")})).ranges[0];
  // Whoever read the other workload's event would now take it for the book's.
  const std::string decoy = directory::encode_value(LoggedEvent{"book", "", "decoy", now_ms_});
  must(directory_.etcd().commit({.then = {directory::txn::put(stored.entries.at(1).key, decoy)}}));
  expect_newest("book", 100);
}

}  // namespace
}  // namespace ccr::testing
