#include "control/placement.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "base/hash.h"

namespace ccr::control {
namespace {

using directory::HostInfo;

constexpr size_t kMaxRefusalsShown = 3;

// Hosts that this process could not reach lately. They go last, so that only one chooser waits for each.
class SilentHosts {
 public:
  void add(const HostInfo& host) {
    const std::lock_guard lock(mutex_);
    until_[host.address] = Clock::now() + kMemory;
  }

  void move_last(std::vector<HostInfo>& hosts) {
    const std::lock_guard lock(mutex_);
    std::erase_if(until_, [now = Clock::now()](const auto& entry) { return entry.second < now; });
    const auto is_silent = [&](const HostInfo& host) { return until_.contains(host.address); };
    std::vector<HostInfo> silent;
    std::ranges::copy_if(hosts, std::back_inserter(silent), is_silent);
    std::erase_if(hosts, is_silent);
    hosts.insert(hosts.end(), silent.begin(), silent.end());
  }

 private:
  static constexpr Duration kMemory = 10s;  // outlasts a dead host's registration
  std::mutex mutex_;
  std::map<std::string, Time> until_;
};

}  // namespace

Result<protocol::Member> place(directory::Directory& directory, const net::Security& security,
                               const Need& need, ByteView program, const std::stop_token& stop) {
  static SilentHosts silent;
  Ranking ranking = rank_hosts(CCR_TRY(directory.hosts()), need, random_id());
  silent.move_last(ranking.hosts);
  std::vector<std::string> reasons;
  for (const HostInfo& host : ranking.hosts) {
    if (stop.stop_requested()) return fail("interrupted");
    protocol::Member member{random_id(), need.role, host.name, host.address};
    const Result<> admitted =
        Client(security, host.address, stop).admit({need.spec, member, need.source}, program);
    if (admitted) return member;
    if (admitted.error().code == EHOSTUNREACH) silent.add(host);
    if (reasons.size() < kMaxRefusalsShown) reasons.push_back(host.name + ": " + admitted.error().message);
  }
  if (!ranking.obstacles.empty()) reasons.push_back(ranking.obstacles);
  return fail("no host has room for a {} ({})", name_of(need.role), fmt::join(reasons, "; "));
}

}  // namespace ccr::control
