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
constexpr Duration kWantedFor = 2s;  // a standby that rests asks only once in a round

}  // namespace

bool Contact::is_lost(Time now) {
  if (!wanted_) wanted_ = true;  // each acknowledgement asks, and a store would be felt on every core
  return now - kLostAfter >= unanswered_since_.load();
}

void Contact::run(Directory& directory, const std::stop_token& stop) {
  for (Time wanted_until{}; sleep_unless_stopped(kInterval, stop);) {
    if (wanted_.exchange(false)) wanted_until = Clock::now() + kWantedFor;
    const bool is_failing = unanswered_since_.load() != Time::max();
    if (Clock::now() >= wanted_until && !is_failing) continue;
    if (!is_failing) unanswered_since_ = Clock::now();
    if (!directory.etcd().read_if_writable({txn::get(keys::kProbe)}, Urgency::kFailover)) continue;
    if (directory.etcd().has_slow_writes()) continue;
    const Duration gap = Clock::now() - unanswered_since_.exchange(Time::max());
    if (gap >= kLostAfter) spdlog::info("etcd was of no use for {} ms", gap / 1ms);
  }
}

}  // namespace ccr::directory
