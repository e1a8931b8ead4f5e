#include "archive/remote_witnesses.h"

#include "backup/links.h"
#include "control/client.h"
#include "control/known_hosts.h"

namespace ccr::archive {
namespace {

using protocol::Member;
using protocol::Record;
using protocol::Role;

constexpr Duration kLookInterval = 2s;  // while a host is away, which may be for days
constexpr Duration kIdleLinkLife = 30s;

}  // namespace

Feed& RemoteWitnesses::feed_of(const Member& witness) {
  const Time time = now();
  std::erase_if(links_, [&](const auto& one) {
    const auto& [id, link] = one;
    return id == witness.id ? link.feed.member().address != witness.address
                            : time - link.used > kIdleLinkLife;
  });
  Link& link = links_.try_emplace(witness.id, Link{Feed(site_.security, witness, url_), time}).first->second;
  link.used = time;
  return link.feed;
}

Result<> RemoteWitnesses::read_image(const Member& witness, bool as_stored,
                                     const std::function<Result<>(backup::FileReader&)>& read) {
  net::BlockingLink link = CCR_TRY(backup::dial(site_.security, witness.address, backup::kTakePurpose));
  const std::stop_callback hang_up(stop_, link.canceller());
  CCR_TRY(link.send_json({{"copy", witness.id}, {"floor", 0}, {"as_stored", as_stored}}));
  backup::FileReader reader(backup::receive_file(link));
  return read(reader);
}

Witnesses::Former RemoteWitnesses::find_former(const Record& record) {
  for (const Member& member : record.members()) cleared_.erase(member.host);  // its copy may yet be replaced
  if (!former_.is_complete && now() < next_look_) return former_;
  Former former;
  const Result<control::HostNames> known = control::ask_known_hosts(site_.security, record.primary.address);
  if (!known) former.is_complete = fail("{} does not answer: {}", record.primary.host, known.error().message);
  control::HostNames absent = known.value_or(control::HostNames());
  for (const std::string& name : cleared_) absent.erase(name);
  std::map<std::string, std::string> names;  // by address
  for (const Member& member : record.members()) names[member.address] = member.host;
  const Result<std::vector<directory::HostInfo>> listed = site_.directory.hosts();
  for (const directory::HostInfo& host : listed.value_or(std::vector<directory::HostInfo>())) {
    absent.erase(host.name);
    if (host.has_role(Role::kWitness) || host.witnesses > 0) names[host.address] = host.name;
  }
  for (const auto& [address, name] : names) {
    absent.erase(name);
    if (cleared_.contains(name)) continue;
    if (const Result<> asked = ask(name, address, record, former.witnesses); !asked)
      former.is_complete = fail("{}: {}", name, asked.error().message);
  }
  if (!absent.empty()) former.is_complete = fail("these hosts are absent: {}", fmt::join(absent, ", "));
  if (!listed) former.is_complete = tl::unexpected(listed.error());
  next_look_ = now() + kLookInterval;
  return former_ = former;
}

void RemoteWitnesses::end_search() {
  cleared_.clear();
  former_ = {};
}

Result<> RemoteWitnesses::ask(const std::string& name, const std::string& address, const Record& record,
                              std::vector<Member>& found) {
  const control::HostReport report = CCR_TRY(control::Client(site_.security, address).report(record.spec.id));
  const size_t before = found.size();
  Result<> outcome;
  for (const control::CopyReport& copy : report.copies) {
    if (copy.member.role != Role::kWitness || record.names(copy.member.id)) continue;
    const Result<WitnessState> answer = state(copy.member);
    if (!answer) outcome = tl::unexpected(answer.error());
    if (answer && answer->was_recorded) found.push_back(copy.member);
  }
  if (!report.stuck.empty()) return fail("a copy is stuck");
  if (!report.unusable.empty()) return fail("{}", report.unusable.front().describe());
  if (outcome && found.size() == before) cleared_.insert(name);
  return outcome;
}

}  // namespace ccr::archive
