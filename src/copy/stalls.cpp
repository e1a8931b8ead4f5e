#include "copy/stalls.h"

#include <spdlog/spdlog.h>

namespace ccr::copy {
namespace {

constexpr Duration kCountAbove = 10ms;
constexpr Duration kLogAbove = 100ms;  // half of what others take for this host's death

}  // namespace

void Stalls::on_turn(const std::string& workload, Time due, Time woke, Time now) {
  const Duration stall = now - std::min(due, woke);
  if (stall > kCountAbove) ++count_;
  if (now - sampled_ < kLogAbove) return;
  sampled_ = now;
  const Duration before = std::exchange(waited_, cpu_wait_.total());
  if (stall <= kLogAbove) return;
  spdlog::warn("{}: its thread stalled for {} ms: {} before it woke, and about {} in all without a core",
               workload, stall / 1ms, (stall - (now - woke)) / 1ms, std::min(waited_ - before, stall) / 1ms);
}

}  // namespace ccr::copy
