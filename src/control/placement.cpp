#include "control/placement.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <random>
#include <ranges>

#include "base/hash.h"
#include "base/stop.h"
#include "directory/etcd.h"

namespace ccr::control {
namespace {

using directory::HostInfo;

constexpr size_t kMaxRefusalsShown = 3;
constexpr size_t kMaxHostsAsked = 4;
constexpr Duration kAnswerTime = 300ms;
constexpr uint64_t kSimilarStandbys = 4;
constexpr Duration kTurnInterval = 200ms;  // at most
constexpr Duration kTurnLimit = 2s;        // by then the primary may have a more urgent need

// Hosts that this process could not reach lately. They go last, so that only one chooser waits for each. So
// does the rest of a rack in which two are silent, since it may have failed as one.
class SilentHosts {
 public:
  void note(const HostInfo& host, const Error& error) {
    const std::lock_guard lock(mutex_);
    if (error.code == EHOSTUNREACH) silences_[host.address] = {host.rack, host.boot, Clock::now() + kMemory};
  }

  void forgive_restarted(std::span<const HostInfo> listed) {
    const std::lock_guard lock(mutex_);
    for (const HostInfo& host : listed) {
      const auto found = silences_.find(host.address);
      if (found != silences_.end() && found->second.boot != host.boot) silences_.erase(found);
    }
  }

  void move_last(std::span<HostInfo> hosts) {
    forgive_restarted(hosts);
    const std::lock_guard lock(mutex_);
    std::erase_if(silences_, [now = Clock::now()](const auto& one) { return one.second.until <= now; });
    std::multimap<int, HostInfo> ordered;
    for (HostInfo& host : hosts) {
      const int doubt = silences_.contains(host.address) ? 2 : count_in(host.rack) >= 2 ? 1 : 0;
      ordered.emplace(doubt, std::move(host));
    }
    std::ranges::move(ordered | std::views::values, hosts.begin());
  }

  bool doubts(const std::string& rack) {
    const std::lock_guard lock(mutex_);
    return count_in(rack) >= 2;
  }

 private:
  struct Silence {
    std::string rack;
    protocol::BootId boot;
    Time until;
  };
  static constexpr Duration kMemory = 10s;  // outlasts a dead host's registration

  ptrdiff_t count_in(const std::string& rack) const {
    return std::ranges::count_if(silences_, [&](const auto& one) {
      return !rack.empty() && one.second.rack == rack && Clock::now() < one.second.until;
    });
  }

  std::mutex mutex_;
  std::map<std::string, Silence> silences_;  // by address
};

SilentHosts& silent_hosts() {
  static SilentHosts silent;
  return silent;
}

// This process's searches that keep finding nothing. The longer one has, the older a list of hosts will do
// for it. So all that wait in a large fleet cost etcd what those of one rack do.
class VainSearches {
 public:
  Duration max_age(const Need& need, const directory::Etcd& etcd) {
    const std::lock_guard lock(mutex_);
    const Time now = Clock::now();
    std::erase_if(searches_, [&](const auto& one) { return now - one.second.last > kMemory; });
    Search& search = searches_.try_emplace({need.spec.id, need.role}, now).first->second;
    search.last = now;
    return std::min((now - search.first) / 2, etcd.stretch(kUsualInterval) - kUsualInterval);
  }

  void end(const Need& need) {
    const std::lock_guard lock(mutex_);
    searches_.erase({need.spec.id, need.role});
  }

 private:
  struct Search {
    Time first;
    Time last{};
  };
  static constexpr Duration kUsualInterval = 300ms;
  static constexpr Duration kMemory = 5s;

  std::mutex mutex_;
  std::map<std::pair<protocol::WorkloadId, protocol::Role>, Search> searches_;
};

VainSearches& vain_searches() {
  static VainSearches searches;
  return searches;
}

// A short wait for a spare is better than a lasting load on a host that has its own rack to carry.
bool is_as_good(const HostInfo& host, const HostInfo& busy, const Need& need) {
  return drawbacks(host, need) == drawbacks(busy, need) && host.standbys <= busy.standbys + kSimilarStandbys;
}

// Asks each host in turn. After one that is busy it asks only those that are as good, and fails with EBUSY.
Result<protocol::Member> offer(Ranking ranking, const net::Security& security, const Need& need,
                               ByteView program, const std::stop_token& stop) {
  silent_hosts().move_last(ranking.hosts);
  std::vector<std::string> reasons;
  const HostInfo* busy = nullptr;
  for (size_t index = 0; index < ranking.hosts.size(); ++index) {
    const HostInfo& host = ranking.hosts[index];
    if (stop.stop_requested()) return fail("interrupted");
    if (busy != nullptr && !is_as_good(host, *busy, need)) continue;
    protocol::Member member{random_id(), need.role, host.name, host.address};
    const Admission admission{need.spec,  member, need.source, need.exposed, "", need.source_progress,
                              need.evicts};
    const Result<> admitted = Client(security, host.address, stop).admit(admission, program);
    if (admitted) return member;
    if (admitted.error().code == EBUSY && busy == nullptr) busy = &host;
    silent_hosts().note(host, admitted.error());
    if (reasons.size() < kMaxRefusalsShown) reasons.push_back(host.name + ": " + admitted.error().message);
    if (admitted.error().code != EHOSTUNREACH) continue;
    if (ranking.is_of_one_rack && silent_hosts().doubts(host.rack)) break;
    silent_hosts().move_last(std::span(ranking.hosts).subspan(index + 1));
  }
  if (busy != nullptr) {
    return tl::unexpected(Error{fmt::format("a new {} {}", name_of(need.role), kAwaitsTurn), EBUSY});
  }
  if (!ranking.obstacles.empty()) reasons.push_back(ranking.obstacles);
  return fail("no host has {} a {} ({})", ranking.passes_over ? "yet taken" : "room for", name_of(need.role),
              fmt::join(reasons, "; "));
}

Result<protocol::Member> offer_until_its_turn(const Ranking& ranking, const net::Security& security,
                                              const Need& need, ByteView program,
                                              const std::stop_token& stop) {
  for (const Time limit = Clock::now() + kTurnLimit;;) {
    Result<protocol::Member> placed = offer(ranking, security, need, program, stop);
    if (placed || placed.error().code != EBUSY || Clock::now() >= limit) return placed;
    // Those that lost one standby host would all ask at the same moments, and leave the new one idle between.
    sleep_unless_stopped(kTurnInterval / 2 + Duration(random_id() % (kTurnInterval / 2).count()), stop);
  }
}

// The hosts that no host elsewhere could beat: those of the workload's rack, or of the racks nearby for a
// copy that must keep out of some.
Result<Ranking> rank_first_choices(directory::Directory& directory, const Need& need, Duration max_age) {
  const bool leaves_rack = !racks_to_avoid(need).empty();
  if (need.spec.rack.empty()) return Ranking{};
  const std::vector<HostInfo> hosts =
      CCR_TRY(leaves_rack ? directory.hosts_nearby(max_age) : directory.hosts(need.spec.rack, max_age));
  silent_hosts().forgive_restarted(hosts);
  if (!leaves_rack && silent_hosts().doubts(need.spec.rack)) return Ranking{};
  const std::string& named = preferred_host(need.spec, eventual_role(need));
  const bool lacks_named = !named.empty() && std::ranges::count(hosts, named, &HostInfo::name) == 0;
  if (lacks_named && (max_age > 0s || !CCR_TRY(directory.hosts_named({named})).empty())) return Ranking{};
  Ranking ranking = rank_hosts(hosts, need, random_id());
  std::erase_if(ranking.hosts, [&](const HostInfo& host) { return drawbacks(host, need).stands_in; });
  ranking.is_of_one_rack = !leaves_rack;
  return ranking;
}

// A host that has just started may be one of a whole fleet that has, so it makes do with the racks nearby.
Result<Ranking> rank_last_resort(directory::Directory& directory, const Need& need, Duration max_age) {
  if (directory.may_be_in_mass_start()) {
    const protocol::Record named{.spec = need.spec, .primary = {.host = need.wanted}};
    Ranking nearby = rank_hosts(CCR_TRY(directory.hosts_around(named, max_age)), need, random_id());
    if (!nearby.hosts.empty() || !directory.has_turn_to_read_all()) return nearby;
  }
  return rank_hosts(CCR_TRY(directory.hosts("", max_age)), need, random_id());
}

// The hosts other than `self` that could keep a copy, by how likely they are to answer.
std::vector<HostInfo> likeliest_first(std::vector<HostInfo> hosts, const protocol::Record& record,
                                      const std::string& self) {
  std::erase_if(hosts, [&](const HostInfo& host) { return host.name == self || host.roles.empty(); });
  std::ranges::shuffle(hosts, std::mt19937_64(random_id()));
  const std::vector<protocol::Member> members = record.members();
  std::ranges::partition(hosts, [&](const HostInfo& host) {
    return std::ranges::count(members, host.name, &protocol::Member::host) == 0;
  });
  silent_hosts().move_last(hosts);
  return hosts;
}

}  // namespace

// Reading the whole fleet is the last resort, so that the cost of a repair does not grow with it.
Result<protocol::Member> place(directory::Directory& directory, const net::Security& security,
                               const Need& need, ByteView program, const std::stop_token& stop) {
  const Duration max_age = vain_searches().max_age(need, directory.etcd());
  Result<protocol::Member> placed = offer_until_its_turn(
      CCR_TRY(rank_first_choices(directory, need, max_age)), security, need, program, stop);
  if (!placed && placed.error().code != EBUSY) {
    const Ranking everywhere = CCR_TRY(rank_last_resort(directory, need, max_age));
    placed = offer_until_its_turn(everywhere, security, need, program, stop);
  }
  if (placed) vain_searches().end(need);
  return placed;
}

Result<protocol::Member> place_beside(const protocol::Member& copy, const net::Security& security,
                                      const Need& need, ByteView program, const std::stop_token& stop) {
  HostInfo host = CCR_TRY(Client(security, copy.address, stop).report(need.spec.id)).host;
  host.overcommit = false;  // it is always asked first, and would fill its disk at each try
  return offer(rank_hosts({host}, need, 0), security, need, program, stop);
}

bool is_lost(const protocol::Member& witness, directory::Directory& directory, const net::Security& security,
             const std::stop_token& stop) {
  const auto is_lost_at = [&](const std::string& address) {
    return Client(security, address, stop).has_lost(witness).value_or(false);
  };
  if (is_lost_at(witness.address)) return true;
  const std::vector<HostInfo> listed =
      directory.hosts_of({.primary = witness}).value_or(std::vector<HostInfo>());
  if (listed.empty() || listed[0].address == witness.address) return false;
  // A namesake may be listed only because the real host is cut off from etcd.
  const Result<HostReport> old = Client(security, witness.address, stop).report({}, kAnswerTime);
  return !(old && old->host.name == witness.host) && is_lost_at(listed[0].address);
}

// Only one host of the rack is asked before other racks are read, since the rack may have failed as one.
bool any_host_answers(directory::Directory& directory, const net::Security& security,
                      const protocol::Record& record, const std::string& self, const std::stop_token& stop) {
  const auto answers = [&](const HostInfo& host) {
    const Result<HostReport> report =
        Client(security, host.address, stop).report(record.spec.id, kAnswerTime);
    if (!report) silent_hosts().note(host, report.error());
    return report && report->host.name != self;  // its own former name is listed for some seconds
  };
  const auto any_answers_in = [&](const std::string& rack, size_t count) {
    const Result<std::vector<HostInfo>> listed =
        rack.empty() ? directory.hosts_nearby() : directory.hosts(rack);
    std::vector<HostInfo> hosts = likeliest_first(listed.value_or(std::vector<HostInfo>()), record, self);
    hosts.resize(std::min(hosts.size(), count));
    return std::ranges::any_of(hosts, answers);
  };
  return (!record.spec.rack.empty() && any_answers_in(record.spec.rack, 1)) ||
         any_answers_in("", kMaxHostsAsked);
}

}  // namespace ccr::control
