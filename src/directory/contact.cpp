#include "directory/contact.h"

#include <spdlog/spdlog.h>

#include "base/stop.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

// Together they stay under a second.
constexpr Duration kInterval = 200ms;
constexpr Duration kLostAfter = 650ms;
constexpr Duration kQuick = 250ms;  // a failover waits for a read and a swap
constexpr size_t kMaxWaiting = 4096;

}  // namespace

bool Contact::is_lost(Time now) const { return now - kLostAfter >= failing_since_.load(); }

void Contact::test(std::function<void()> on_passed) {
  std::unique_lock lock(mutex_);
  const Time next = next_test_;
  if (next != Time::max() && Clock::now() < next) {
    lock.unlock();
    return on_passed();
  }
  if (waiting_.size() == kMaxWaiting) waiting_.pop_front();
  waiting_.push_back(std::move(on_passed));
  next_test_ = Time::max();
  if (next != Time::max()) start_(std::bind_front(&Contact::run, this));
}

void Contact::run(const std::stop_token& stop) {
  Etcd& etcd = directory_.etcd();
  failing_since_ = Clock::now();
  for (Time due{}; sleep_unless_stopped(due - Clock::now(), stop);) {
    const Time began = Clock::now();
    const bool works = etcd.read_if_writable({txn::get(keys::kProbe)}, Urgency::kFailover).has_value();
    if (works && !etcd.has_slow_writes() && Clock::now() - began < kQuick) return pass(began);
    due = began + kInterval;
  }
}

void Contact::pass(Time began) {
  const Duration gap = Clock::now() - failing_since_.exchange(Time::max());
  if (gap >= kLostAfter) spdlog::info("etcd was of no use for {} ms", gap / 1ms);
  std::unique_lock lock(mutex_);
  next_test_ = began + kInterval;
  const auto waiting = std::exchange(waiting_, {});
  lock.unlock();
  for (const auto& on_passed : waiting) on_passed();
}

}  // namespace ccr::directory
