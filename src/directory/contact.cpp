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

}  // namespace

bool Contact::is_lost(Time now) {
  if (!wanted_) wanted_ = true;  // each acknowledgement asks, and a store would be felt on every core
  return now - kLostAfter >= unanswered_since_.load();
}

void Contact::run(Directory& directory, const std::stop_token& stop) {
  while (sleep_unless_stopped(kInterval, stop)) {
    const bool is_failing = unanswered_since_.load() != Time::max();
    if (!wanted_.exchange(false) && !is_failing) continue;
    if (!is_failing) unanswered_since_ = Clock::now();
    if (!directory.etcd().read_if_writable({txn::get(keys::kProbe)}, Urgency::kFailover)) continue;
    if (directory.etcd().has_slow_writes()) continue;
    const Duration gap = Clock::now() - unanswered_since_.exchange(Time::max());
    if (gap >= kLostAfter) spdlog::info("etcd was of no use for {} ms", gap / 1ms);
  }
}

}  // namespace ccr::directory
