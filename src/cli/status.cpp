// `ccr status`.
#include "cli/status.h"

#include "base/stop.h"
#include "cli/archive_wait.h"
#include "cli/flags.h"
#include "cli/jobs.h"
#include "cli/lost.h"
#include "cli/queries.h"
#include "cli/status_view.h"
#include "cli/terminal.h"
#include "directory/disk_map.h"
#include "notary/cluster_version.h"

namespace ccr::cli {
namespace {

constexpr Duration kAnswerLimit = 750ms;  // so that a rack's status takes under a second
constexpr Duration kLastLimit = 200ms;    // once a silent host has used that up
constexpr Duration kTurnOfAHost = 5ms;    // at most, since they are asked a few at a time
constexpr size_t kManyHosts = 100;
constexpr Duration kWatchInterval = 1s;

// A dead host is listed for as long as a record names it, although its registration has lapsed.
std::map<std::string, directory::HostInfo> known_hosts(const std::vector<directory::HostInfo>& registered,
                                                       const std::vector<protocol::Record>& records) {
  std::map<std::string, directory::HostInfo> hosts;
  for (const directory::HostInfo& host : registered) hosts[host.name] = host;
  for (const protocol::Record& record : records) {
    for (const auto& member : record.members()) hosts.try_emplace(member.host, member.host, member.address);
    for (const auto& notary : record.notaries) hosts.try_emplace(notary.host, notary.host, notary.address);
  }
  return hosts;
}

HostStatus host_status(const directory::HostInfo& listed, const Result<control::HostReport>& report) {
  if (!report) return {listed, report.error().message};
  HostStatus status{with_report(listed, *report)};
  for (const control::UnusableCopy& copy : report->unusable) status.unusable.push_back(copy.describe());
  return status;
}

// Whom to ask, and what they said. A cluster that is well takes one request to each primary's host.
class Inquiry {
 public:
  Inquiry(const directory::Listing& listing, const std::vector<protocol::Record>& chosen,
          const std::vector<directory::HostInfo>& registered)
      : listing_(listing), chosen_(chosen), registered_(registered) {
    const std::set<std::string> alive = addresses_of(registered);
    for (const protocol::Record& record : chosen) {
      add_host(record.primary.address);
      // Such a host may use up all the time, so the others cannot wait for their turn.
      if (!alive.contains(record.primary.address)) look_into(record);
    }
  }

  void add_host(const std::string& address) { hosts_.insert(address); }
  void search(const std::set<std::string>& addresses) {  // for workloads that etcd has lost
    is_searching_ = true;
    hosts_.insert(addresses.begin(), addresses.end());
    notaries_.insert(addresses.begin(), addresses.end());
  }

  // In the time that is left, it follows the answers to the hosts that may know more.
  Survey run(const Cluster& cluster, Reports early) {
    // Those may be from before the records were read.
    for (const protocol::Record& stored : chosen_) {
      const auto found = early.find(stored.primary.address);
      if (found != early.end() && found->second && !is_confirmed(stored, early)) early.erase(found);
    }
    Survey survey{std::move(early)};
    if (!survey.reports.empty()) follow_answers(survey);
    const Time deadline = Clock::now() + kAnswerLimit + std::ssize(hosts_) * kTurnOfAHost;
    for (Duration left = kAnswerLimit;
         left > kAnswerLimit / 2 && survey.extend(cluster, hosts_, notaries_, left);
         left = std::min<Duration>(deadline - Clock::now(), kAnswerLimit))
      follow_answers(survey);
    ask_past_silent_primaries(cluster, survey);
    return survey;
  }

 private:
  void follow_answers(const Survey& survey) {
    for (const protocol::Record& stored : chosen_) {
      if (is_throttled(stored, survey.reports)) hosts_.merge(addresses_in(stored));
      if (is_confirmed(stored, survey.reports)) continue;
      look_into(stored);
      look_into(record_in_force(stored, survey));
    }
    if (!is_searching_) return;
    const auto unlisted = unlisted_workloads(listing_, survey);
    for (const auto& [id, copy] : unlisted) look_into(copy.record);
    if (!unlisted.empty()) search(addresses_of(registered_));
  }

  // Only the others can tell whether etcd's record is sealed.
  void ask_past_silent_primaries(const Cluster& cluster, Survey& survey) {
    hosts_.clear();
    notaries_.clear();
    for (const protocol::Record& stored : chosen_) {
      if (may_be_running(stored, survey.reports, registered_)) look_into(stored);
    }
    std::erase_if(notaries_, [&](const std::string& address) {
      return survey.reports.contains(address) && !survey.reports.at(address);
    });
    survey.extend(cluster, hosts_, notaries_, kLastLimit);
  }

  void look_into(const protocol::Record& record) {
    hosts_.merge(addresses_in(record));
    if (record.has_notaries()) notaries_.merge(all_addresses_in(record, registered_));
  }

  const directory::Listing& listing_;
  const std::vector<protocol::Record>& chosen_;
  const std::vector<directory::HostInfo>& registered_;
  std::set<std::string> hosts_;
  std::set<std::string> notaries_;
  bool is_searching_ = false;
};

Result<directory::Listing> chosen_records(const Cluster& cluster, const std::string& name) {
  if (name.empty()) return cluster.directory->list_each();
  directory::Listing listing;
  if (const auto found = CCR_TRY(cluster.directory->find(name))) listing.readable.push_back(*found);
  return listing;
}

// A large fleet's records take half a second to read, and its primaries as long to ask.
Reports ask_early(const Cluster& cluster, std::vector<directory::HostInfo> hosts) {
  if (hosts.size() <= kManyHosts) return {};
  std::erase_if(hosts, [](const directory::HostInfo& host) { return host.primaries == 0; });
  return ask_hosts(cluster, addresses_of(hosts), kAnswerLimit);
}

class StatusCommand : public QueryCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "status", "Show each workload's state, problems first",
                                "  ccr status --watch\n  ccr status book --json\n  ccr status --hosts");
    add_name(*app, "WORKLOAD", name_, "Only this one");
    app->add_option("--rack", rack_, "Only this rack's")->excludes("WORKLOAD");
    app->add_flag("--all", all_, "List every workload, also of a large fleet");
    app->add_flag("--json", json_, "Print JSON");
    app->add_flag("--hosts", hosts_, "Show hosts and gateways, with their links and versions");
    app->add_flag("--watch", watch_, "Repeat every second");
    app->add_flag("--check", check_,
                  "Exit with 1 if any is unprotected or slow, 2 if clients are not served, 3 if unknown");
    declare_via(*app);
    return app;
  }

  int exit_code() const override { return check_ ? code_ : 0; }

 private:
  Result<> run_with(const Ask& ask, const std::stop_token& stop) override {
    if (watch_) {
      watch(ask, stop);
      return {};
    }
    const Result<std::string> text = look(ask);
    if (!text && !check_) return tl::unexpected(text.error());
    print(text ? *text : "unknown: " + text.error().message + "\n");
    return {};
  }

  void watch(const Ask& ask, const std::stop_token& stop) {
    const std::string_view clear = !json_ && ::isatty(STDOUT_FILENO) == 1 ? "\x1b[H\x1b[2J" : "";
    do {
      const Result<std::string> text = look(ask);
      if (stop.stop_requested()) return;
      print(fmt::format("{}{}", clear, text.value_or("")));
      if (!text) note(text.error().message);
    } while (!output_closed() && sleep_unless_stopped(kWatchInterval, stop));
  }

  Result<std::string> look(const Ask& ask) {
    code_ = kUnknown;
    const Json query{{"command", "status"}, {"workload", name_}, {"hosts", hosts_},
                     {"json", json_},       {"rack", rack_},     {"all", all_}};
    const Json answer = CCR_TRY(ask(query));
    return reading_json("the status", [&]() -> Result<std::string> {
      std::string text = json_ ? json_text(answer.at("shown"), watch_ ? -1 : 2) + "\n"
                               : answer.at("shown").get<std::string>();
      code_ = answer.at("code");
      return text;
    });
  }

  std::string name_;
  std::string rack_;
  bool all_ = false;
  bool json_ = false;
  bool hosts_ = false;
  bool watch_ = false;
  bool check_ = false;
  int code_ = kUnknown;
};

}  // namespace

Result<Overview> take_overview(const Cluster& cluster, const std::string& name, bool with_hosts,
                               const std::string& rack) {
  Result<directory::Listing> listed_records;
  Result<std::vector<directory::HostInfo>> listed_hosts;
  Reports early;
  in_parallel(2, name.empty() ? 2 : 1, [&](size_t part) {
    if (part == 0) listed_records = chosen_records(cluster, name);
    if (part == 1 && (name.empty() || listed_records)) listed_hosts = cluster.directory->hosts();
    if (part == 1 && name.empty() && rack.empty() && listed_hosts) early = ask_early(cluster, *listed_hosts);
  });
  const directory::Listing listing = CCR_TRY(std::move(listed_records));
  const std::vector<directory::HostInfo> registered = CCR_TRY(std::move(listed_hosts));
  std::vector<protocol::Record> records(listing.readable.size());
  std::ranges::transform(listing.readable, records.begin(), &protocol::Lookup::record);
  const bool seeks_lost = name.empty() || records.empty();
  std::set<std::string> suspects;
  if (seeks_lost)
    suspects = records.empty() ? addresses_of(registered) : hosts_with_unrecorded_copies(registered, records);
  const auto is_elsewhere = [&](const std::string& other) { return !rack.empty() && other != rack; };
  std::erase_if(records, [&](const protocol::Record& record) { return is_elsewhere(record.spec.rack); });
  if (records.empty() && !rack.empty() &&
      std::ranges::count(registered, rack, &directory::HostInfo::rack) == 0)
    return fail("no workload and no running host is in a rack named {}", rack);
  std::map<std::string, directory::HostInfo> listed;
  if (with_hosts) listed = known_hosts(registered, records);
  for (const directory::HostInfo& host : registered) {
    if (is_elsewhere(host.rack)) listed.erase(host.name);
  }

  Inquiry inquiry(listing, records, registered);
  if (seeks_lost) inquiry.search(suspects);
  for (const directory::HostInfo& host : registered) {
    // A registration lags, so only the host itself can say that it keeps no folder of this workload.
    const bool is_far_off =
        registered.size() > kManyHosts && !records.empty() && host.rack != records[0].spec.rack;
    if (host.unusable > 0 || (!name.empty() && !is_far_off)) inquiry.add_host(host.address);
  }
  for (const auto& [key, host] : listed) inquiry.add_host(host.address);
  const Survey survey = inquiry.run(cluster, std::move(early));
  const Reports& reports = survey.reports;
  if (cluster.stop.stop_requested()) return fail("interrupted");

  std::vector<WorkloadStatus> workloads;
  if (seeks_lost) workloads = CCR_TRY(lost_workloads(cluster, listing, survey, name));
  std::erase_if(workloads, [&](const WorkloadStatus& lost) { return is_elsewhere(lost.record.spec.rack); });
  if (!name.empty() && records.empty() && workloads.empty())
    return fail("there is no workload named {}", name);
  const protocol::SharedDisks shared = directory::shared_disks(registered);
  for (const protocol::Record& record : records) {
    WorkloadStatus& status = workloads.emplace_back(assess_stored(record, survey));
    const std::vector<protocol::Member> both = status.record.witnesses();
    status.shares_disk = both.size() == 2 && shared.join(both[0].host, both[1].host);
    status.is_unknown = may_be_running(status.record, reports, registered);
    status.survives = survival_of(status, registered);
  }
  std::vector<HostStatus> hosts;
  hosts.reserve(listed.size());
  for (const auto& [key, host] : listed) hosts.push_back(host_status(host, reports.at(host.address)));
  std::vector<directory::GatewayInfo> gateways = CCR_TRY(cluster.directory->gateways());
  for (WorkloadStatus& status : workloads) status.unserved = find_gateway_faults(status, gateways);
  for (WorkloadStatus& status : workloads) name_kept_witnesses(status, registered);
  std::vector<std::string> refused = notary::old_daemons(registered, gateways);
  std::vector<RackStatus> racks;
  if (name.empty()) racks = sum_up_racks(workloads, registered);
  std::erase_if(racks, [&](const RackStatus& one) { return is_elsewhere(one.name); });
  std::erase_if(gateways,
                [&](const directory::GatewayInfo& one) { return !rack.empty() && !one.serves_racks(rack); });
  return Overview{std::move(workloads), std::move(hosts), std::move(gateways), std::move(refused),
                  std::move(racks)};
}

Result<Json> answer_status(const Cluster& cluster, const Json& query) {
  const bool with_hosts = query.at("hosts");
  const auto [workloads, hosts, gateways, refused, racks] =
      CCR_TRY(take_overview(cluster, query.at("workload"), with_hosts, query.value("rack", "")));
  Json shown;
  if (query.at("json")) {
    if (with_hosts) shown = daemons_json(hosts, gateways);
    shown["workloads"] = workloads_json(workloads);
    if (!racks.empty()) shown["racks"] = racks_json(racks);
    if (!refused.empty()) shown["refused"] = refused;
  } else {
    shown = with_hosts
                ? hosts_text(hosts, gateways)
                : workloads_text(workloads, to_seconds(std::chrono::system_clock::now().time_since_epoch()),
                                 racks, query.value("all", false));
    if (!refused.empty())
      shown =
          fmt::format("{}{} {}\n", shown.get<std::string>(), notary::kRefusedOn, fmt::join(refused, ", "));
  }
  return Json{{"shown", std::move(shown)}, {"code", refused.empty() ? monitoring_code(workloads) : 2}};
}

std::unique_ptr<Command> status_command() { return std::make_unique<StatusCommand>(); }

}  // namespace ccr::cli
