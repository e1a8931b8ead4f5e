#include "bench/load/cadence.h"

#include <algorithm>
#include <cmath>

namespace ccr::load {
namespace {

constexpr size_t kCoresToSpinForAServer = 5;  // its guest, its hosts and gateways, and its client
constexpr double kRatePerThread = 25'000;
constexpr double kLongestStretch = 4;

bool should_spin(const Settings& settings, size_t cores) {
  if (settings.closed_loop > 0) return false;
  return settings.spin.value_or(cores >= kCoresToSpinForAServer * settings.ports.size());
}

size_t thread_count(const Settings& settings) {
  const size_t servers = settings.ports.size();
  if (settings.threads > 0) return std::min<size_t>(settings.threads, servers);
  if (settings.closed_loop > 0) return servers;
  const double peak = settings.rate * (settings.burst_at_seconds.empty() ? 1 : settings.burst_factor);
  const auto servers_each = static_cast<size_t>(std::max(1.0, kRatePerThread / peak));
  return (servers + servers_each - 1) / servers_each;
}

}  // namespace

Cadence::Cadence(const Settings& settings, size_t cores)
    : settings_(settings), spins_(should_spin(settings, cores)), threads_(thread_count(settings)) {}

// Cores are shortest in a burst, and a longer interval lets more requests share a system call.
Duration Cadence::interval(Duration offset) const {
  if (settings_.closed_loop > 0) return 0ns;
  const double seconds = to_seconds(offset);
  const auto& starts = settings_.burst_at_seconds;
  const auto next = std::ranges::upper_bound(starts, seconds);
  const bool bursting = next != starts.begin() && seconds < next[-1] + settings_.burst_seconds;
  const double stretch = bursting ? std::clamp(settings_.burst_factor, 1.0, kLongestStretch) : 1;
  return std::chrono::microseconds(std::lround(settings_.poll_us * stretch));
}

}  // namespace ccr::load
