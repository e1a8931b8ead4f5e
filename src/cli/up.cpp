// `ccr up`.
#include <fcntl.h>
#include <sys/file.h>

#include "base/hash.h"
#include "base/stop.h"
#include "channel/program.h"
#include "cli/blueprint.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/local_cluster.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "directory/founding.h"
#include "directory/hosts_listed.h"

namespace ccr::cli {
namespace {

constexpr uint16_t kDefaultPort = 7400;
constexpr size_t kDefaultHosts = 5;
constexpr Duration kStartLimit = 2min;
constexpr Duration kRestartCheckInterval = 250ms;

Result<Fd> lock_folder(const Path& folder) {
  Fd lock = CCR_TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    return fail("ccr up is already running in {}", folder.string());
  return lock;
}

Result<> make_secret(const Path& file) {
  if (::access(file.c_str(), F_OK) == 0) return {};
  const std::string secret =
      fmt::format("{:016x}{:016x}{:016x}{:016x}", random_id(), random_id(), random_id(), random_id());
  return replace_file(file, as_bytes(secret));
}

Result<> await_start(const Cluster& cluster, const LocalCluster& local, std::string_view what,
                     const std::function<bool()>& is_ready) {
  for (const Time limit = Clock::now() + kStartLimit; !is_ready(); CCR_TRY(cluster.pause(25ms))) {
    CCR_TRY(local.check_running());
    if (Clock::now() > limit) return fail("{} did not start within two minutes", what);
    show_progress(fmt::format("waiting for {}", what));
  }
  return local.check_running();
}

// Registrations from an earlier run may still be there, so hosts must answer and gateways must have new ids.
bool nodes_ready(const Cluster& cluster, size_t host_count,
                 const std::vector<directory::GatewayInfo>& earlier) {
  const auto hosts = cluster.directory->hosts();
  const auto gateways = cluster.directory->gateways();
  if (!hosts || !gateways || hosts->size() < host_count) return false;
  const auto is_new = [&](const auto& gateway) {
    return std::ranges::count(earlier, gateway.id, &directory::GatewayInfo::id) == 0;
  };
  if (std::ranges::count_if(*gateways, is_new) < 2) return false;
  const auto answered = [](const auto& entry) { return entry.second.has_value(); };
  return std::cmp_greater_equal(std::ranges::count_if(ask_hosts(cluster, addresses_of(*hosts), 2s), answered),
                                host_count);
}

Result<> start(const Cluster& cluster, LocalCluster& local, const Layout& layout) {
  CCR_TRY(local.start("etcd"));
  Result<std::vector<directory::GatewayInfo>> earlier;
  CCR_TRY(await_start(cluster, local, "etcd",
                      [&] { return (earlier = cluster.directory->gateways()).has_value(); }));
  CCR_TRY(local.start("host"));
  CCR_TRY(local.start("notary"));
  CCR_TRY(local.start("gateway"));
  return await_start(cluster, local, "hosts and gateways",
                     [&] { return nodes_ready(cluster, layout.hosts + layout.notaries(), *earlier); });
}

class UpCommand : public Command {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "up", "Run a whole cluster on this machine, until interrupted",
                                "  ccr up --dir /tmp/ccr\n  ccr up --dir /tmp/big --hosts 20 --port 21000");
    required(add_path(*app, "--dir", layout_.folder, "DIR", "For its data, logs, secret and cluster.json"));
    add_number(*app, "--hosts", layout_.hosts, 1, 5000, "How many hosts (5); a workload needs 3");
    add_number(*app, "--port", layout_.port, 1, UINT16_MAX, "The first of its loopback ports (7400)");
    app->add_flag("--with-metrics", layout_.metrics, "Give each host and gateway a Prometheus port too");
    app->add_option("--client-device", layout_.client_device, "Where its hosts serve addresses; needs root")
        ->type_name("DEVICE");
    return app;
  }

  bool joins_cluster() const override { return false; }

  Result<> run(const Common& common) override {
    if (!common.etcd.endpoints.empty()) note("warning: ccr up starts its own etcd, and ignores --etcd");
    CCR_TRY(complete_layout(common));
    CCR_TRY(channel::check_kernel());
    if (::access(layout_.folder.c_str(), F_OK) == 0)
      CCR_TRY(lock_folder(layout_.folder));  // says more than a busy port
    CCR_TRY(layout_.check_ports());
    CCR_TRY(make_private_directory(layout_.folder));
    const Fd lock = CCR_TRY(lock_folder(layout_.folder));
    if (common.secret_file.empty()) CCR_TRY(make_secret(layout_.secret_file));
    const Cluster cluster =
        CCR_TRY(Cluster::open({{layout_.etcd_endpoints()}, layout_.secret_file, {}, common.stop}));

    LocalCluster local(layout_);
    CCR_TRY(start(cluster, local, layout_));
    CCR_TRY(await_start(cluster, local, "etcd", [&] {
      return note_hosts_listed(*cluster.directory) && found_cluster(*cluster.directory);
    }));
    note(fmt::format("export CCR_ETCD={} CCR_SECRET_FILE='{}'", fmt::join(layout_.etcd_endpoints(), ","),
                     layout_.secret_file.string()));
    say("ready");
    while (sleep_unless_stopped(kRestartCheckInterval, common.stop)) {
      if (const Result<> followed = local.follow_restarts(); !followed)
        note("warning: " + followed.error().message);
    }
    return {};
  }

 private:
  // A folder that was used before keeps its port and hosts, since etcd and the records name them.
  Result<> complete_layout(const Common& common) {
    layout_.folder = std::filesystem::absolute(layout_.folder).lexically_normal();
    layout_.secret_file = std::filesystem::absolute(common.secret_file.empty() ? layout_.folder / "secret"
                                                                               : common.secret_file);
    layout_.ccr = own_executable();
    const Result<Path> etcd = find_program("etcd");
    if (!etcd) return fail("etcd is not on PATH; on Debian, install etcd-server");
    layout_.etcd = *etcd;

    const Result<Manifest> earlier = read_manifest(layout_.folder);
    if (earlier && layout_.port != 0 && layout_.port != earlier->port) {
      return fail("the cluster in {} was made with --port {}", layout_.folder.string(), earlier->port);
    }
    if (layout_.port == 0) layout_.port = earlier ? earlier->port : kDefaultPort;
    const size_t hosts =
        earlier ? std::ranges::count(earlier->processes, "host", &LocalNode::kind) : kDefaultHosts;
    if (earlier && layout_.hosts != 0 && layout_.hosts != hosts)
      return fail("the cluster in {} was made with --hosts {}", layout_.folder.string(), hosts);
    if (layout_.hosts == 0) layout_.hosts = hosts;
    return {};
  }

  Layout layout_;
};

}  // namespace

std::unique_ptr<Command> up_command() { return std::make_unique<UpCommand>(); }

}  // namespace ccr::cli
