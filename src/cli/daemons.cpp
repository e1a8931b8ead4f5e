// `ccr host` and `ccr gateway`.
#include "base/log.h"
#include "base/thread.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/detach.h"
#include "cli/flags.h"
#include "cli/queries.h"
#include "cli/recover.h"
#include "gateway/gateway.h"
#include "host/host.h"

namespace ccr::cli {
namespace {

using protocol::Role;

constexpr uint64_t kSlowestUplink = 1000;  // bytes a second

template <typename Address>
CLI::Option* add_address(CLI::App& app, const std::string& flag, Address& address, const std::string& help) {
  return add_parsed(app, flag, "ADDR:PORT", help, [&address](const std::string& text) -> Result<> {
    const net::Address parsed = CCR_TRY(net::Address::parse(text));
    if (!net::is_host(parsed.host)) return fail("'{}' is not an IPv6 address", parsed.host);
    address = parsed;
    return {};
  });
}

std::vector<Role> parse_roles(const std::vector<std::string>& names) {
  std::vector<Role> roles;
  for (const Role role : {Role::kPrimary, Role::kStandby, Role::kWitness}) {
    if (names.empty() || std::ranges::count(names, name_of(role)) > 0) roles.push_back(role);
  }
  return roles;
}

bool overlap(const net::Address& one, const net::Address& other) {
  const bool has_wildcard = one.is_wildcard() || other.is_wildcard();
  return one == other || (one.port == other.port && has_wildcard && one.is_ipv6() == other.is_ipv6());
}

// What waiting cannot mend is a wrong call, after which the units do not restart a daemon.
Result<> check_daemon_usage(const Common& common, const std::optional<net::Address>& metrics) {
  if (metrics && metrics->is_ipv6()) return fail("--metrics: {} is not an IPv4 address", metrics->text());
  return Cluster::check_settings(common);
}

class DaemonCommand : public ClusterCommand {
 protected:
  void declare_detach(CLI::App& app) {
    app.add_flag("--detach", detach_, "Return once it serves, and leave it running");
  }
  std::function<void()> on_started() {
    return [this] { report_ready(std::move(parent_)); };
  }

 private:
  Result<> prepare() final {
    if (detach_) parent_ = CCR_TRY(detach());
    return {};
  }

  virtual Result<> serve(const Cluster& cluster) = 0;

  Result<> run_on(const Cluster& cluster) final {
    CCR_TRY(queue_log());
    Result<> served = serve(cluster);
    drain_log(1s);
    return served || served.error().code != ECANCELED ? served : Result<>();
  }

  bool detach_ = false;
  Fd parent_;
};

class HostCommand : public DaemonCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(
        parent, "host", "Run a host, which keeps copies of workloads",
        "  ccr host --name a1 --listen 10.0.0.11:7000 --data /var/lib/ccr --roles primary,witness --rack a\n"
        "  ccr host --name as --listen 10.0.0.10:7000 --data /var/lib/ccr --roles standby --uplink 25Gbit\n"
        "  ccr host --name n1 --listen 10.0.0.21:7000 --data /var/lib/ccr --roles notary\n"
        "  ccr host --config /etc/ccr/ccr.toml --take-over");
    required(add_name(*app, "--name", options_.name, "Unique in the cluster"));
    required(add_address(*app, "--listen", options_.listen, "For other hosts, gateways and commands"));
    required(add_path(*app, "--data", options_.data, "DIR", "For witnesses, records, programs and logs"));
    add_address(*app, "--advertise", options_.advertise, "How others reach it, if not by --listen");
    app->add_option("--roles", roles_, "Any of primary,standby,witness (all three), or only notary")
        ->type_name("ROLE")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->transform(
            CLI::IsMember({"primary", "standby", "witness", "notary"}, CLI::ignore_case).description(""))
        ->transform([](const std::string& name) { return CLI::detail::trim_copy(name); });  // runs first
    app->add_option("--rack", options_.rack, "Placement keeps a workload within a rack where it can");
    app->add_option("--client-device", options_.client_device,
                    "The Ethernet device on which it serves workloads' addresses")
        ->type_name("DEVICE");
    add_size(*app, "--memory", options_.memory_bytes, "For all its primaries and standbys (all it may use)");
    add_size(*app, "--disk", options_.disk_bytes, "For all its witnesses (the file system's)");
    // It fits more guests on a host, if they use little of their --memory. It is off since a copy may then
    // find no room as it grows. Turn it on for trials, or for guests whose use is known
    // (journal/memory-account.md).
    app->add_flag("--overcommit", options_.overcommit, "Count what copies use, not what they could");
    add_parsed(*app, "--uplink", "RATE", "The link that checkpoints to its standbys share",
               [this](const std::string& text) { return set_uplink(text); });
    add_size(*app, "--log-limit", options_.log_limit_bytes,
             "A witness merges its log at this size (1GiB, or thrice its image)");
    add_address(*app, "--metrics", options_.metrics, "Serve Prometheus metrics and a health check");
    // It spares a workload the switchover after a failover, and the time without a standby that follows. It
    // is off since promoted guests would crowd the standby host. Turn it on if an operator is to choose that
    // moment, by `ccr rebalance` (journal/scale.md).
    app->add_flag("--no-move-back", stay_, "Leave a workload here after it has failed over");
    app->add_flag("--take-over", options_.take_over,
                  "Take the images of the running host of this name, which then exits");
    declare_detach(*app);
    return app;
  }

  Result<> check_usage(const Common& common) const override {
    const net::Address address = options_.advertise.value_or(options_.listen);
    if (address.is_wildcard()) return fail("others cannot reach {}: give --advertise", address.text());
    if (address.port == 0) return fail("others cannot reach port 0");
    if (options_.metrics && overlap(*options_.metrics, options_.listen))
      return fail("--listen and --metrics need different ports");
    return check_daemon_usage(common, options_.metrics);
  }

 private:
  Result<> set_uplink(const std::string& text) {
    options_.uplink_bytes_per_second = CCR_TRY(parse_rate(text));
    if (options_.uplink_bytes_per_second < kSlowestUplink) return fail("'{}' is too slow for a link", text);
    return {};
  }

  Result<> serve(const Cluster& cluster) override {
    options_.roles = parse_roles(roles_);
    options_.move_back = !stay_;
    options_.on_started = on_started();
    options_.version = CCR_VERSION;
    options_.answer_query = std::bind_front(answer_reader, std::cref(cluster));
    options_.recover = std::bind_front(recover_unaided, cluster);
    return host::run(options_, *cluster.directory, cluster.security, cluster.stop);
  }

  host::Options options_;
  std::vector<std::string> roles_;
  bool stay_ = false;
};

class GatewayCommand : public DaemonCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "gateway", "Run a gateway, which holds clients' connections",
                                "  ccr gateway --name g1 --bind 10.0.1.1 --metrics 10.0.0.21:9401\n"
                                "  ccr gateway --config /etc/ccr/ccr.toml --take-over");
    required(add_name(*app, "--name", options_.name, "Unique in the cluster"));
    required(
        app->add_option("--bind", options_.bind, "Where it serves every workload's port")->type_name("ADDR"));
    app->add_option_function<std::vector<std::string>>(
           "--rack",
           [this](std::vector<std::string> racks) {
             for (std::string& rack : racks) CLI::detail::trim(rack);
             options_.rack = fmt::to_string(fmt::join(racks, ","));
           },
           "Serve only the workloads that were created in these racks")
        ->type_name("RACK,...")
        ->delimiter(',')
        ->allow_extra_args(false);
    // With it, a gateway refuses a history that force has replaced even after a power cut. It is off only for
    // want of a folder, which the packaged unit gives. Give one wherever the gateway has a disk
    // (journal/reading-the-core.md).
    add_path(*app, "--data", options_.data, "DIR", "Where it remembers forced recoveries across a restart")
        ->envname("STATE_DIRECTORY");
    app->add_option("--proxy-from", proxies_, "Load balancers, which name each client in a PROXY header")
        ->type_name("CIDR")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->transform([](const std::string& text) { return CLI::detail::trim_copy(text); });
    add_address(*app, "--metrics", options_.metrics_address, "Serve Prometheus metrics and a health check");
    app->add_flag("--take-over", options_.take_over,
                  "Take the connections of the running gateway of this name, which then exits");
    declare_detach(*app);
    return app;
  }

  Result<> check_usage(const Common& common) const override {
    if (!net::is_host(options_.bind))
      return fail("--bind: '{}' is not a plain address, with no port or brackets", options_.bind);
    for (const std::string& text : proxies_) {
      const Result<gateway::Network> network = gateway::Network::parse(text);
      if (!network) return fail("--proxy-from: {}", network.error().message);
    }
    return check_daemon_usage(common, options_.metrics_address);
  }

 private:
  Result<> serve(const Cluster& cluster) override {
    options_.on_started = on_started();
    options_.version = CCR_VERSION;
    for (const std::string& text : proxies_)
      options_.proxy_from.push_back(CCR_TRY(gateway::Network::parse(text)));
    const std::jthread secret_follower =
        CCR_TRY(start_thread([&](const std::stop_token& stop) { cluster.security.follow_file(stop); }));
    return gateway::run(options_, *cluster.directory, cluster.security, cluster.stop);
  }

  gateway::Options options_;
  std::vector<std::string> proxies_;
};

}  // namespace

std::unique_ptr<Command> host_command() { return std::make_unique<HostCommand>(); }
std::unique_ptr<Command> gateway_command() { return std::make_unique<GatewayCommand>(); }

}  // namespace ccr::cli
