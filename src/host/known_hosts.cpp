#include "host/known_hosts.h"

#include <fmt/ranges.h>

#include <random>
#include <sstream>

#include "base/hash.h"
#include "base/json.h"
#include "host/services.h"
#include "net/blocking_link.h"
#include "notary/roster.h"

namespace ccr::host {
namespace {

using control::HostNames;
using directory::DiskVariety;

constexpr const char* kFileName = "known-hosts";
constexpr size_t kMostIntroductions = 16;
constexpr size_t kManyHosts = 100;
constexpr Duration kTurnOfAHost = 100ms;
constexpr Duration kLongestRest = 10s;

}  // namespace

Chores::Chore KnownHosts::start() {
  const Bytes text = read_file(services_.data / kFileName, kMiB).value_or(Bytes());
  std::istringstream lines{std::string(as_text(text))};
  for (std::string name; lines >> name;) names_.insert(name);
  // After a power cut, a large fleet's hosts take turns to read the names of all.
  if (names_.size() > kManyHosts && names_.contains(services_.options.name))
    next_try_ = Clock::now() + kTurnOfAHost * static_cast<int64_t>(random_id() % names_.size());
  const auto step = [this](const std::stop_token& stop) {
    if (!has_met_) has_met_ = meet_listed_hosts(stop).has_value();
    if (save() && has_met_) return;
    next_try_ = Clock::now() + rest_;
    rest_ = std::min(2 * rest_, kLongestRest);
  };
  return {.step = step,
          .is_wanted = [this] { return !(has_met_ && is_saved_) && Clock::now() >= next_try_; }};
}

HostNames KnownHosts::add(const HostNames& more) {
  const std::scoped_lock lock(mutex_);
  const size_t before = names_.size();
  names_.insert(more.begin(), more.end());
  if (names_.size() != before) is_saved_ = false;
  return names_;
}

// It reads the list only once it is on it. So of two hosts that start together, one sees the other. It
// introduces itself at every start, since hosts before 0.6.0 may have been told to forget it.
// A host with no copy has no other cause to look at disks, and would miss one that comes and goes.
Result<> KnownHosts::meet_listed_hosts(const std::stop_token& stop) {
  const std::string& self = services_.options.name;
  std::vector<directory::HostInfo> others = CCR_TRY(services_.directory.hosts_nearby());
  if (std::erase_if(others, [&](const directory::HostInfo& host) { return host.name == self; }) == 0)
    return fail("it is not listed yet");
  if (!has_listed_) {
    const std::vector<std::string> listed = CCR_TRY(services_.directory.host_names());
    HostNames names(listed.begin(), listed.end());
    names.erase(self);
    add(names);
    has_listed_ = true;
  }
  notary::Roster& roster = services_.notaries.roster();
  if (roster.disk_variety() != DiskVariety::kDisks || roster.lacks_answers()) CCR_TRY(roster.refresh());
  std::ranges::shuffle(others, std::mt19937_64(random_id()));
  others.resize(std::min(others.size(), kMostIntroductions));
  for (const directory::HostInfo& host : others) {
    if (stop.stop_requested()) return fail("interrupted");
    CCR_TRY(control::ask_known_hosts(services_.security, host.address, {self}, roster.disk_variety()));
  }
  add({self});
  return roster.lacks_answers() ? fail("a host has not answered for its disk") : Result<>();
}

Result<> KnownHosts::save() {
  if (is_saved_.exchange(true)) return {};
  const std::string text = fmt::format("{}\n", fmt::join(add({}), "\n"));
  Result<> saved = replace_file(services_.data / kFileName, as_bytes(text));
  if (!saved) is_saved_ = false;
  return saved;
}

void KnownHosts::serve(net::BlockingLink& link) {
  std::ignore = link.receive_json().and_then([&](const Json& request) {
    return reading_json("the request", [&]() -> Result<> {
      const HostNames names = add(request.at("add").get<HostNames>());
      notary::Roster& roster = services_.notaries.roster();
      if (request.value("variety", DiskVariety::kOne) > roster.disk_variety()) CCR_TRY(roster.refresh());
      return link.send_json(names);
    });
  });
}

}  // namespace ccr::host
