#include "archive/witness_search.h"

#include "archive/feed.h"
#include "control/client.h"
#include "control/known_hosts.h"

namespace ccr::archive {
namespace {

using protocol::Member;
using protocol::Record;
using protocol::Role;

constexpr Duration kLookInterval = 2s;               // while a host is away, which may be for days
constexpr Duration kLeastWait = kLookInterval + 1s;  // so that one lost answer makes no gap
constexpr Duration kLongestTry =
    1s;  // more may be time in which the archiver was frozen, or lacked its store

}  // namespace

Result<WitnessSearch::Findings> WitnessSearch::look(const Record& record) {
  for (const Member& member : record.members()) cleared_.erase(member.host);  // its copy may yet be replaced
  if (!findings_.is_complete && Clock::now() < next_look_) return findings_;
  Findings findings;
  const Result<control::HostNames> known = control::ask_known_hosts(site_.security, record.primary.address);
  if (!known)
    findings.is_complete = fail("{} does not answer: {}", record.primary.host, known.error().message);
  control::HostNames absent = known.value_or(control::HostNames());
  for (const std::string& name : cleared_) absent.erase(name);

  std::map<std::string, std::string> names;  // by address
  for (const Member& member : record.members()) names[member.address] = member.host;
  for (const directory::HostInfo& host : CCR_TRY(site_.directory.hosts())) {
    absent.erase(host.name);
    if (host.has_role(Role::kWitness) || host.witnesses > 0) names[host.address] = host.name;
  }
  for (const auto& [address, name] : names) {
    absent.erase(name);
    if (cleared_.contains(name)) continue;
    if (const Result<> asked = ask(name, address, record, findings.witnesses); !asked)
      findings.is_complete = fail("{}: {}", name, asked.error().message);
  }
  if (!absent.empty()) findings.is_complete = fail("these hosts are absent: {}", fmt::join(absent, ", "));
  next_look_ = Clock::now() + kLookInterval;
  return findings_ = findings;
}

Result<> WitnessSearch::ask(const std::string& name, const std::string& address, const Record& record,
                            std::vector<Member>& found) {
  const control::HostReport report = CCR_TRY(control::Client(site_.security, address).report(record.spec.id));
  const size_t before = found.size();
  Result<> outcome;
  for (const control::CopyReport& copy : report.copies) {
    if (copy.member.role != Role::kWitness || record.names(copy.member.id)) continue;
    const Result<WitnessState> state = Feed(site_.security, copy.member, url_).state();
    if (!state) outcome = tl::unexpected(state.error());
    if (state && state->was_recorded) found.push_back(copy.member);
  }
  if (!report.stuck.empty()) return fail("a copy is stuck");
  if (!report.unusable.empty()) return fail("{}", report.unusable.front().describe());
  if (outcome && found.size() == before) cleared_.insert(name);
  return outcome;
}

Result<> WitnessSearch::outwait(const Result<>& doubt, bool is_pressed) {
  const Time before = std::exchange(last_try_, Clock::now());
  waited_ = doubt ? 0s : waited_ + std::min(last_try_ - before, kLongestTry);
  if (doubt || (is_pressed && waited_ > kLeastWait)) return {};
  return fail(
      "it looks for log that no witness of the record has: {}; if that is lost for good, run `ccr archive "
      "--accept-gap`",
      doubt.error().message);
}

}  // namespace ccr::archive
