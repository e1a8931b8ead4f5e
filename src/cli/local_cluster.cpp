#include "cli/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "net/socket.h"
#include "protocol/record/notary.h"

namespace ccr::cli {

CCR_JSON_FIELDS(LocalNode, name, kind, pid, argv)
CCR_JSON_FIELDS(Manifest, etcd, secret_file, port, processes)

namespace {

constexpr size_t kMembers = 3;
constexpr size_t kGateways = 2;
constexpr Duration kStopLimit = 5s;
constexpr Duration kKillLimit = 30s;  // freeing large images takes seconds

std::string loopback(size_t port) { return fmt::format("127.0.0.1:{}", port); }
std::string peer_url(const Layout& layout, size_t member) {
  return "http://" + loopback(layout.port + kMembers + member);
}

LocalNode etcd_node(const Layout& layout, size_t member) {
  const std::string name = fmt::format("etcd{}", member + 1);
  const std::string client = layout.etcd_endpoints()[member];
  std::vector<std::string> peers;
  peers.reserve(kMembers);
  for (size_t peer = 0; peer < kMembers; ++peer)
    peers.push_back(fmt::format("etcd{}={}", peer + 1, peer_url(layout, peer)));
  return {name,
          "etcd",
          0,
          {layout.etcd,
           "--name",
           name,
           "--data-dir",
           layout.folder / name,
           "--listen-client-urls",
           client,
           "--advertise-client-urls",
           client,
           "--listen-peer-urls",
           peer_url(layout, member),
           "--initial-advertise-peer-urls",
           peer_url(layout, member),
           "--initial-cluster",
           fmt::to_string(fmt::join(peers, ",")),
           "--heartbeat-interval",
           "20",
           "--election-timeout",
           "150",
           "--pre-vote=true",
           "--auto-compaction-mode",
           "periodic",
           "--auto-compaction-retention",
           "5m",
           "--logger",
           "zap",
           "--log-level",
           "warn"}};
}

LocalNode ccr_node(const Layout& layout, const std::string& kind, size_t index, size_t port,
                   size_t metrics_port) {
  LocalNode node{.name = kind + std::to_string(index + 1), .kind = kind};
  node.argv = {layout.ccr, kind == "gateway" ? "gateway" : "host", "--name", node.name};
  const auto add = [&](std::initializer_list<std::string> words) {
    node.argv.insert(node.argv.end(), words);
  };
  if (kind == "gateway") {
    add({"--bind", fmt::format("127.0.0.{}", index + 1)});
  } else {
    add({"--listen", loopback(port), "--data", layout.folder / node.name});
    kind == "host" ? add({"--overcommit"}) : add({"--roles", "notary"});
  }
  if (kind == "host" && !layout.client_device.empty()) add({"--client-device", layout.client_device});
  if (layout.metrics) add({"--metrics", loopback(metrics_port)});
  add({"--etcd", fmt::to_string(fmt::join(layout.etcd_endpoints(), ",")), "--secret-file",
       layout.secret_file});
  return node;
}

// Ports go to etcd, the hosts, their and the gateways' metrics, the notaries, and last the notaries' metrics.
size_t first_notary_port(const Layout& layout) {
  return layout.port + 2 * kMembers + layout.hosts + (layout.metrics ? layout.hosts + kGateways : 0);
}

std::string last_line(const Path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line.empty() ? last : line;
  return last.substr(0, 300);
}

}  // namespace

size_t Layout::notaries() const { return protocol::kNotaries - std::min(hosts, protocol::kNotaries); }

Result<> Layout::check_ports() const {
  const size_t count = first_notary_port(*this) - port + notaries() * (metrics ? 2 : 1);
  if (port + count > UINT16_MAX + 1) return fail("{} ports from {} up are needed; lower --port", count, port);
  for (size_t index = 0; index < count; ++index) {
    const Result<Fd> probe =
        net::resolve({"127.0.0.1", static_cast<uint16_t>(port + index)}).and_then(net::listen_on);
    if (!probe) return fail("{}; --port picks other ports", probe.error().message);
  }
  return {};
}

std::vector<std::string> Layout::etcd_endpoints() const {
  std::vector<std::string> endpoints;
  endpoints.reserve(kMembers);
  for (size_t member = 0; member < kMembers; ++member)
    endpoints.push_back("http://" + loopback(port + member));
  return endpoints;
}

Manifest Layout::manifest() const {
  Manifest manifest{fmt::to_string(fmt::join(etcd_endpoints(), ",")), secret_file, port};
  for (size_t member = 0; member < kMembers; ++member) manifest.processes.push_back(etcd_node(*this, member));
  const auto add = [&](const std::string& kind, size_t count, size_t first_port, size_t first_metrics_port) {
    for (size_t index = 0; index < count; ++index)
      manifest.processes.push_back(
          ccr_node(*this, kind, index, first_port + index, first_metrics_port + index));
  };
  const size_t first_host_port = port + 2 * kMembers;
  add("host", hosts, first_host_port, first_host_port + hosts);
  add("gateway", kGateways, 0, first_host_port + 2 * hosts);
  add("notary", notaries(), first_notary_port(*this), first_notary_port(*this) + notaries());
  return manifest;
}

Result<Manifest> read_manifest(const Path& folder) {
  const Path file = folder / "cluster.json";
  const Bytes text = CCR_TRY(read_file(file, 16 * kMiB));
  return reading_json(file.string(), [&]() -> Result<Manifest> { return Json::parse(text).get<Manifest>(); });
}

// etcd goes first, and at once, so that hosts that see each other stop cannot record that as failures.
LocalCluster::~LocalCluster() {
  adopt_recorded();
  adopt_unrecorded();
  for (const LocalNode& node : manifest_.processes) {
    if (node.kind == "etcd") processes_[node.name].signal(SIGKILL);
  }
  for (const auto& [name, process] : processes_) {
    process.signal(SIGTERM);
    process.signal(SIGCONT);
  }
  const Time polite_limit = Clock::now() + kStopLimit;
  for (const auto& [name, process] : processes_) {
    if (!process.has_ended(polite_limit)) process.signal(SIGKILL);
  }
  for (const auto& [name, process] : processes_) process.has_ended(polite_limit + kKillLimit);
}

Result<> LocalCluster::start(std::string_view kind) {
  for (LocalNode& node : manifest_.processes) {
    if (node.kind != kind) continue;
    processes_[node.name] = CCR_TRY(Process::spawn(node.argv, log_of(node)));
    node.pid = processes_[node.name].pid();
  }
  return save();
}

Result<> LocalCluster::check_running() const {
  for (const LocalNode& node : manifest_.processes) {
    if (node.pid == 0 || is_running(node)) continue;
    return fail("{} stopped while starting ({}): {}", node.name, log_of(node).string(),
                last_line(log_of(node)));
  }
  return {};
}

Result<> LocalCluster::follow_restarts() {
  if (std::ranges::all_of(manifest_.processes, [&](const LocalNode& node) { return is_running(node); }))
    return {};
  adopt_recorded();
  return adopt_unrecorded() ? save() : Result<>();
}

Path LocalCluster::log_of(const LocalNode& node) const { return folder_ / (node.name + ".log"); }

bool LocalCluster::is_running(const LocalNode& node) const {
  const auto found = processes_.find(node.name);
  return found != processes_.end() && !found->second.has_ended();
}

// Others may rewrite the file. An id in it may be stale, so it counts only if that process has those
// arguments.
void LocalCluster::adopt_recorded() {
  for (const LocalNode& recorded : read_manifest(folder_).value_or(Manifest{}).processes) {
    if (recorded.pid <= 1 || recorded.argv.empty() || is_running(recorded)) continue;
    Process process = Process::adopt(recorded.pid);
    if (arguments_of(recorded.pid) != recorded.argv) continue;
    processes_[recorded.name] = std::move(process);
    auto& nodes = manifest_.processes;
    const auto known = std::ranges::find(nodes, recorded.name, &LocalNode::name);
    (known == nodes.end() ? nodes.emplace_back() : *known) = recorded;
  }
}

// Each argv names this cluster's folder or ports, so a process that has exactly those arguments is one of
// ours.
bool LocalCluster::adopt_unrecorded() {
  std::map<std::vector<std::string>, LocalNode*> ended;
  for (LocalNode& node : manifest_.processes) {
    if (node.pid != 0 && !is_running(node)) ended[node.argv] = &node;
  }
  if (ended.empty()) return false;
  bool adopted = false;
  for (const int pid : running_pids()) {
    const auto found = ended.extract(arguments_of(pid));
    if (found.empty()) continue;
    found.mapped()->pid = pid;
    processes_[found.mapped()->name] = Process::adopt(pid);
    adopted = true;
  }
  return adopted;
}

Result<> LocalCluster::save() const {
  return replace_file(folder_ / "cluster.json", as_bytes(json_text(manifest_, 2) + "\n"));
}

}  // namespace ccr::cli
