#include "control/starvation.h"

#include <algorithm>

#include "control/ranking.h"

namespace ccr::control {
namespace {

using directory::HostInfo;

constexpr uint64_t kBacklogUs = 50'000;
constexpr double kDeniedShare = 0.25;  // a sound guest on two busy cores loses about a tenth
constexpr int kTellingSeconds = 4;
constexpr double kHeavySteal = 0.3;
constexpr double kBusyEpochsPerSecond = 20;

constexpr double kCoresForAPrimary = 1.25;
constexpr double kUsualSteal = 0.05;
constexpr ptrdiff_t kFewDivisor = 4;
constexpr size_t kLikelyHomes = 3;

}  // namespace

void Starvation::add(const PrimaryReport& report, const Cores& cores) {
  const bool has_backlog = std::min(report.waits.oldest_us, report.waits.guest.p99_us) >= kBacklogUs;
  const bool is_denied = report.guest_core_wait_share + cores.stolen_share >= kDeniedShare;
  seconds_ = std::clamp(seconds_ + (has_backlog && is_denied ? 1 : -1), 0, 2 * kTellingSeconds);
  const bool is_stolen =
      cores.stolen_share >= kHeavySteal && report.epochs_per_second >= kBusyEpochsPerSecond;
  stolen_seconds_ = is_stolen ? std::min(stolen_seconds_ + 1, kTellingSeconds) : 0;
}

bool Starvation::is_stolen_from() const { return stolen_seconds_ == kTellingSeconds; }

bool is_stolen_from_alone(const Cores& here, const std::vector<Cores>& peers) {
  const auto is_better = [&](const Cores& there) { return 3 * there.stolen_share <= here.stolen_share; };
  return here.stolen_share >= kHeavySteal && 2 * std::ranges::count_if(peers, is_better) > std::ssize(peers);
}

bool Starvation::lasts() const { return seconds_ >= kTellingSeconds; }

bool has_more_cpu(const Cores& there, const Cores& here) {
  if (there.idle < kCoresForAPrimary) return false;
  if (here.stolen_share >= 2 * std::max(there.stolen_share, kUsualSteal)) return true;
  return there.idle >= 2 * here.idle && there.stolen_share <= 2 * kUsualSteal;
}

bool can_pass_through(const Cores& there, const Cores& here) {
  return has_more_cpu(there, here) ||
         (there.idle >= kCoresForAPrimary && there.stolen_share < here.stolen_share);
}

bool is_shortage_common(const std::vector<HostInfo>& hosts) {
  const auto runs_primaries = [](const HostInfo& host) { return host.primaries > 0; };
  const auto is_short = [&](const HostInfo& host) { return runs_primaries(host) && host.short_of_cpu; };
  return std::ranges::count_if(hosts, is_short) >
         std::max<ptrdiff_t>(1, std::ranges::count_if(hosts, runs_primaries) / kFewDivisor);
}

std::vector<HostInfo> likely_homes(const protocol::Record& record, const std::vector<HostInfo>& hosts,
                                   uint64_t seed) {
  Need need = need_for(record, protocol::Role::kStandby);
  need.successor = true;
  std::vector<HostInfo> homes = rank_hosts(hosts, need, seed).hosts;
  std::erase_if(homes, [](const HostInfo& host) {
    return host.short_of_cpu || !host.has_role(protocol::Role::kPrimary);
  });
  homes.resize(std::min(homes.size(), kLikelyHomes));
  return homes;
}

}  // namespace ccr::control
