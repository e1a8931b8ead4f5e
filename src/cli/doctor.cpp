// `ccr doctor`: checks this machine, and the cluster if one is named, and says how to fix what it finds.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <thread>

#include "base/hash.h"
#include "base/units.h"
#include "channel/program.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "directory/etcd.h"

namespace ccr::cli {
namespace {

constexpr uint64_t kEnoughMemory = 2 * kGiB;
constexpr rlim_t kEnoughOpenFiles = 65536;
constexpr Duration kSlowSync = 3ms;
constexpr Duration kSlowEtcd = 50ms;
constexpr size_t kSyncProbes = 50;

struct Finding {
  enum class Level : uint8_t { kGood, kWarning, kFailure };
  Level level;
  std::string text;
  std::string fix;
};

Finding good(std::string text) { return {Finding::Level::kGood, std::move(text)}; }
Finding warning(std::string text, std::string fix) {
  return {Finding::Level::kWarning, std::move(text), std::move(fix)};
}
Finding failure(std::string text, std::string fix) {
  return {Finding::Level::kFailure, std::move(text), std::move(fix)};
}

Finding check_kernel() {
  utsname system{};
  ::uname(&system);
  if (const Result<> usable = channel::check_kernel(); !usable) {
    return failure(usable.error().message,
                   "run Linux 5.19 or later; in a container, allow the userfaultfd system call");
  }
  return good(fmt::format("Linux {} can write-protect shared memory with userfaultfd", system.release));
}

Finding check_cpu() {
  const unsigned cores = std::thread::hardware_concurrency();
  const char* vectors = __builtin_cpu_supports("avx512bw") ? "AVX-512"
                        : __builtin_cpu_supports("avx2")   ? "AVX2"
                                                           : nullptr;
  if (vectors == nullptr)
    return warning("no AVX2, so deltas cost more", "in a virtual machine, pass the host's CPU model through");
  const std::string text = fmt::format("{} cores with {}", cores, vectors);
  if (cores < 2) return warning(text, "give it a core for each busy guest, and more for the host");
  return good(text);
}

Finding check_memory() {
  struct sysinfo machine{};
  ::sysinfo(&machine);
  const uint64_t total = uint64_t{machine.totalram} * machine.mem_unit;
  const uint64_t swap = uint64_t{machine.totalswap} * machine.mem_unit;
  if (total < kEnoughMemory)
    return warning("only " + format_size(total), "add memory: a standby holds each guest's whole image");
  if (swap > 0) {
    return warning(fmt::format("{}, and {} of swap, where a standby's image may end up", format_size(total),
                               format_size(swap)),
                   "swapoff -a, or MemorySwapMax=0 in the host's systemd unit");
  }
  return good(format_size(total) + ", and no swap");
}

Finding check_limits() {
  for (const auto& [resource, name] : {std::pair(RLIMIT_AS, "AS"), {RLIMIT_FSIZE, "FSIZE"}}) {
    rlimit limit{};
    ::getrlimit(resource, &limit);
    if (limit.rlim_cur == RLIM_INFINITY) continue;
    return warning(
        fmt::format("RLIMIT_{} is {}, and images are large sparse files", name, format_size(limit.rlim_cur)),
        fmt::format("Limit{}=infinity in the systemd unit, or lift it with ulimit", name));
  }
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  const std::string text = fmt::format("{} open files", files.rlim_max);
  if (files.rlim_max >= kEnoughOpenFiles) return good(text);
  return warning(text + ", and a gateway needs one for each client",
                 "LimitNOFILE=524288 in the systemd unit, or ulimit -Hn");
}

Result<Duration> median_sync_time(const Path& folder) {
  const Fd file = CCR_TRY(open_file(folder, O_WRONLY | O_TMPFILE));
  const Bytes block(4 * kKiB, 1);
  for (size_t index = 0; index < kSyncProbes; ++index)
    CCR_TRY(write_at(file.get(), block, index * block.size()));
  std::vector<Duration> times;
  for (const Time limit = Clock::now() + 2s; times.size() < kSyncProbes && Clock::now() < limit;) {
    const Time start = Clock::now();
    CCR_TRY(write_at(file.get(), block, times.size() * block.size()));
    if (::fdatasync(file.get()) != 0) return fail_errno("sync in {}", folder.string());
    times.push_back(Clock::now() - start);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

Finding check_disk(const Path& folder) {
  const Result<Duration> time = median_sync_time(folder);
  if (!time) return failure(time.error().message, "give --data a writable folder on the host's local disk");
  std::error_code ignored;
  const std::filesystem::space_info space = std::filesystem::space(folder, ignored);
  const std::string text = fmt::format("{} syncs in {}, and has {} free", folder.string(),
                                       format_duration(*time), format_size(space.available));
  if (*time > kSlowSync) return warning(text, "every reply waits for a witness's sync: use a local SSD");
  if (space.available < space.capacity / 10)
    return warning(text, "free some: a witness whose disk fills is dropped");
  return good(text);
}

Finding check_secret(const Path& file) {
  const Result<net::Security> security = net::Security::load(file);
  if (!security)
    return failure(security.error().message, "copy the cluster's secret here, and give --secret-file");
  struct stat status{};
  ::stat(file.c_str(), &status);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) == 0) return good(file.string() + " is its owner's alone");
  return warning("others may read " + file.string() + ", and run code on any host",
                 "chmod 600 " + file.string());
}

// etcd does not publish its timeouts, but it lengthens a lease to 1.5 election timeouts.
Result<std::chrono::seconds> shortest_lease(directory::Etcd& etcd) {
  const Json lease = CCR_TRY(etcd.call("lease/grant", {{"TTL", "1"}}));
  return std::chrono::seconds(directory::txn::integer(lease, "TTL"));
}

Finding check_etcd_member(directory::Config config, const std::string& endpoint) {
  config.endpoints = {endpoint};
  const Result<std::unique_ptr<directory::Etcd>> etcd = directory::Etcd::open(config);
  if (!etcd) return failure(etcd.error().message, "correct --etcd and its certificates");
  const Time start = Clock::now();
  const Result<std::chrono::seconds> lease = shortest_lease(**etcd);
  const Duration took = Clock::now() - start;
  if (!lease && lease.error().code == ENOSPC) {
    return failure(endpoint + " is out of space, so nothing can fail over",
                   "etcdctl compact, defrag and alarm disarm; start etcd with --auto-compaction-retention 1");
  }
  if (!lease)
    return failure(lease.error().message,
                   "start that member and a majority of the others, or correct --etcd");
  if (*lease > 1s) {
    return warning(
        endpoint + " elects slowly, so a failover that meets its leader's death takes over a second",
        "start etcd with --heartbeat-interval 20 --election-timeout 150 --pre-vote");
  }
  const std::string text =
      fmt::format("{} writes in {}, and has short timeouts", endpoint, format_duration(took));
  return took > kSlowEtcd ? warning(text, "a failover waits for one write: give etcd a local SSD")
                          : good(text);
}

Finding check_hosts(const Cluster& cluster) {
  const auto hosts = cluster.directory->hosts();
  if (!hosts) return failure(hosts.error().message, "start etcd");
  const Reports reports = ask_hosts(cluster, addresses_of(*hosts), 2s);
  for (const directory::HostInfo& host : *hosts) {
    if (const auto& report = reports.at(host.address); !report) {
      return failure(host.name + " does not answer: " + report.error().message,
                     "start it, or check its --advertise, the firewall, and that it has this secret");
    }
  }
  const std::string text = fmt::format("{} running, and all answer", hosts->size());
  return hosts->size() < 3 ? warning(text, "start more with `ccr host`: a workload needs three") : good(text);
}

Finding check_gateways(const Cluster& cluster) {
  const auto gateways = cluster.directory->gateways();
  if (!gateways) return failure(gateways.error().message, "start etcd");
  for (const directory::GatewayInfo& gateway : *gateways) {
    if (!gateway.failures.empty())
      return failure(gateway.name + ": " + gateway.failures[0].reason, "free that port");
  }
  const std::string text = fmt::format("{} running", gateways->size());
  return gateways->size() < 2 ? warning(text, "run two, so that clients have one to reconnect to")
                              : good(text);
}

class DoctorCommand : public Command {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "doctor", "Check this machine and the cluster, and say how to fix them",
                    "  ccr doctor --data /var/lib/ccr");
    add_path(*app, "--data", data_, "DIR", "The folder whose disk to time (this one)");
    return app;
  }

  Result<> run(const Common& common) override {
    show("kernel", check_kernel());
    show("cpu", check_cpu());
    show("memory", check_memory());
    show("limits", check_limits());
    show("disk", check_disk(data_));
    if (!common.secret_file.empty()) show("secret", check_secret(common.secret_file));
    for (const std::string& endpoint : common.etcd.endpoints)
      show("etcd", check_etcd_member(common.etcd, endpoint));
    if (const Result<Cluster> cluster = Cluster::open(common)) {
      show("hosts", check_hosts(*cluster));
      show("gateways", check_gateways(*cluster));
    } else {
      show("cluster", warning("not checked", cluster.error().message));
    }
    if (failures_ > 0) return fail("{} of the checks failed", failures_);
    return {};
  }

 private:
  void show(std::string_view subject, const Finding& finding) {
    constexpr std::array<std::string_view, 3> kLabels{"ok", "warn", "FAIL"};
    say("{:6}{:10}{}", kLabels.at(static_cast<size_t>(finding.level)), subject, one_line(finding.text));
    if (!finding.fix.empty()) say("{:16}fix: {}", "", finding.fix);
    if (finding.level == Finding::Level::kFailure) ++failures_;
  }

  Path data_ = ".";
  int failures_ = 0;
};

}  // namespace

std::unique_ptr<Command> doctor_command() { return std::make_unique<DoctorCommand>(); }

}  // namespace ccr::cli
