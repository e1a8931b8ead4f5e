#include "cli/queries.h"

#include "cli/flags.h"
#include "control/query.h"

namespace ccr::cli {
namespace {

constexpr size_t kMaxEventsForReader = 10'000;

Result<Json> answer(const Cluster& cluster, const Json& query) {
  if (query.at("command") == "status") return answer_status(cluster, query);
  if (query.at("command") == "events") return answer_events(cluster, query);
  return fail("a read-only secret allows only `ccr status` and `ccr events`");
}

// One host may be cut off from etcd, so its error is not the last word either.
Result<Json> ask_in_turn(const net::Security& security, const std::vector<net::Address>& hosts,
                         const std::stop_token& stop, const Json& query) {
  std::vector<std::string> problems;
  for (const net::Address& host : hosts) {
    Result<Json> answered = control::send_query(security, host, query, stop);
    if (answered || stop.stop_requested()) return answered;
    problems.push_back(
        fmt::format("via {}: {}", host.text(),
                    answered.error().code == EKEYREJECTED
                        ? "--secret-file is not what that host has beside its own secret F, as F.read-only"
                        : answered.error().message));
  }
  return fail("{}", fmt::join(problems, "; "));
}

}  // namespace

Result<Json> answer_reader(const Cluster& cluster, const Json& query) {
  if (const std::string name = query.at("workload"); !name.empty()) CCR_TRY(check_name(name));
  if (query.value("limit", size_t{0}) > kMaxEventsForReader)
    return fail("with --via, --limit is at most {}", kMaxEventsForReader);
  return answer(cluster, query);
}

void QueryCommand::declare_via(CLI::App& app) {
  const auto add = [this](const std::string& text) {
    return net::Address::parse(CLI::detail::trim_copy(text)).map([this](const auto& host) {
      via_.push_back(host);
    });
  };
  add_repeated(app, "--via", "ADDR:PORT", "Ask these hosts in turn, with the read-only secret and no etcd",
               add)
      ->delimiter(',');
}

Result<> QueryCommand::run(const Common& common) {
  if (via_.empty()) {
    const Cluster cluster = CCR_TRY(Cluster::open(common));
    return run_with(std::bind_front(answer, std::cref(cluster)), common.stop);
  }
  if (common.secret_file.empty())
    return fail("name the read-only secret, with --secret-file FILE or CCR_SECRET_FILE");
  const net::Security security = CCR_TRY(net::Security::load(common.secret_file, net::Access::kReadOnly));
  return run_with(std::bind_front(ask_in_turn, security, via_, common.stop), common.stop);
}

}  // namespace ccr::cli
