// The index of events must stay readable. The sample is what `etcdctl get --prefix /ccr/event` printed after
// 0.4.0 had created two workloads and drained a host. Never edit it: a new format gets a new one.
#include <gtest/gtest.h>

#include <fstream>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

namespace keys = directory::keys;

constexpr int64_t kSampleDay = 20824;
constexpr size_t kTimeDigits = 15;
constexpr size_t kNameSize = kTimeDigits + 17;  // with a dash and 16 hex digits

// Only the last week's index is read, so the sample's keys move to today. Its values stay as they are.
std::string moved_to_today(std::string key) {
  const int64_t day_ms = std::chrono::days(1) / 1ms;
  const int64_t today = std::chrono::system_clock::now().time_since_epoch() / std::chrono::days(1);
  const size_t name = key.size() - kNameSize;
  const int64_t unix_ms = std::stoll(key.substr(name)) + (today - kSampleDay) * day_ms;
  key.replace(name, kTimeDigits, fmt::format("{:015}", unix_ms));
  const std::string old_day = fmt::format("/ccr/event-index/{:010}/", kSampleDay);
  if (!key.starts_with(old_day)) return key;
  return key.replace(0, old_day.size(), fmt::format("/ccr/event-index/{:010}/", today));
}

TEST(EventIndexSample, GivesEachWorkloadItsEvents) {
  TestEtcd etcd;
  std::map<std::string, Json> expected{{"book", Json::array()}, {"book2", Json::array()}};
  std::ifstream file(CCR_SAMPLES "/event-index-v1/keys.txt");
  for (std::string key, value; std::getline(file, key) && std::getline(file, value);) {
    if (key.starts_with(keys::kEvents)) {
      const Json event = Json::parse(value).at("value");
      if (const std::string name = event.at("workload"); !name.empty()) expected.at(name).push_back(event);
      value = directory::encode_value(directory::LoggedEvent{});  // so that only the index can answer
    }
    must(etcd.directory->etcd().commit({.then = {directory::txn::put(moved_to_today(key), value)}}));
  }
  for (const auto& [workload, events] : expected) {
    ASSERT_GT(events.size(), 3);
    EXPECT_EQ(Json(must(etcd.directory->events(workload, 1000))), events);
  }
}

}  // namespace
}  // namespace ccr::testing
