#include "copy/recall.h"

#include <algorithm>
#include <random>

#include "base/hash.h"
#include "control/client.h"

namespace ccr::copy {
namespace {

using directory::HostInfo;
using protocol::Recollection;

constexpr Duration kAnswerTime = 1s;
constexpr size_t kStrangersAsked = 3;

Result<control::HostRecollection> recall_at(Services& services, protocol::WorkloadId workload,
                                            const std::string& address) {
  return control::Client(services.security, address, services.workers.stop_token())
      .recall(workload, kAnswerTime);
}

// A renamed host is known by a note of its former copy, since a dropped standby's host has a last record too.
// A later record is worth hearing from anybody.
bool counts_under_any_name(const control::HostRecollection& answer, const protocol::Record& record) {
  const auto is_named = [&](protocol::CopyId copy) { return record.names(copy); };
  return answer.record &&
         (answer.record->version > record.version || std::ranges::any_of(answer.authors, is_named));
}

// A host of 0.3.2 refuses the request, and remembers nothing. This host cannot vouch for its own disk,
// whatever name it had.
std::optional<Recollection> ask(Services& services, const protocol::Record& record, const std::string& host,
                                const std::string& address, const std::string& self) {
  const Result<control::HostRecollection> answer = recall_at(services, record.spec.id, address);
  if (!answer) return answer.error().code == 0 ? std::optional(Recollection{}) : std::nullopt;
  if (answer->host == self || (answer->host != host && !counts_under_any_name(*answer, record)))
    return std::nullopt;
  return Recollection{answer->record, answer->progress};
}

std::optional<Recollection> ask_where_it_is(Services& services, const protocol::Record& record,
                                            const protocol::Member& member, const std::string& self) {
  if (std::optional<Recollection> answer = ask(services, record, member.host, member.address, self))
    return answer;
  for (const HostInfo& host : services.directory.hosts_of(record).value_or(std::vector<HostInfo>())) {
    if (host.name == member.host && host.address != member.address)
      return ask(services, record, host.name, host.address, self);
  }
  return std::nullopt;
}

// For a host that has both another name and another address.
std::optional<Recollection> ask_strangers(Services& services, const protocol::Record& record,
                                          const std::string& self) {
  std::vector<HostInfo> hosts = services.directory.hosts(record.spec.rack).value_or(std::vector<HostInfo>());
  const std::vector<protocol::Member> members = record.members();
  std::erase_if(hosts, [&](const HostInfo& host) {
    return host.name == self || std::ranges::count(members, host.name, &protocol::Member::host) > 0;
  });
  std::ranges::shuffle(hosts, std::mt19937_64(random_id()));
  hosts.resize(std::min(hosts.size(), kStrangersAsked));
  for (const HostInfo& host : hosts) {
    const Result<control::HostRecollection> answer = recall_at(services, record.spec.id, host.address);
    if (answer && answer->host != self && counts_under_any_name(*answer, record))
      return Recollection{answer->record, answer->progress};
  }
  return std::nullopt;
}

}  // namespace

Recollection recall(Services& services, protocol::WorkloadId workload, LastRecords::Source source) {
  const std::optional<protocol::Record> record = services.last_records.last(workload, source);
  return {record, record ? services.notebook.furthest(workload, record->generation) : 0};
}

std::vector<Recollection> recall_on_hosts(Services& services, const protocol::Record& record,
                                          const std::vector<protocol::Member>& members,
                                          const std::string& self) {
  std::vector<Recollection> answers;
  for (const protocol::Member& member : members) {
    if (member.host == self) {
      answers.push_back(recall(services, record.spec.id, LastRecords::Source::kThisProcess));
    } else if (std::optional<Recollection> answer = ask_where_it_is(services, record, member, self)) {
      answers.push_back(std::move(*answer));
    }
  }
  const auto remembers = [](const Recollection& answer) { return answer.record.has_value(); };
  if (answers.size() == members.size() || std::ranges::any_of(answers, remembers)) return answers;
  if (std::optional<Recollection> answer = ask_strangers(services, record, self))
    answers.push_back(std::move(*answer));
  return answers;
}

}  // namespace ccr::copy
