// `ccr doctor`: checks this machine, and the cluster if one is named, and says how to fix what it finds.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <thread>

#include "base/hash.h"
#include "base/json.h"
#include "base/units.h"
#include "channel/program.h"
#include "cli/chooser.h"
#include "cli/client_checks.h"
#include "cli/command.h"
#include "cli/disk_checks.h"
#include "cli/etcd_checks.h"
#include "cli/flags.h"
#include "cli/jobs.h"
#include "cli/notary_checks.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "directory/disk_map.h"
#include "witness/direct_file.h"

namespace ccr::cli {
namespace {

constexpr uint64_t kEnoughMemory = 2 * kGiB;
constexpr rlim_t kEnoughOpenFiles = 65536;
constexpr Duration kSlowSync = 3ms;
constexpr size_t kSyncProbes = 50;
constexpr size_t kLookupsAtOnce = 4;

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

// As direct I/O sees it, or 0 if Linux does not say.
uint32_t sector_size(const Path& folder) {
  struct statx status{};
  if (const Result<Fd> file = open_file(folder, O_WRONLY | O_TMPFILE))
    ::statx(file->get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  return status.stx_dio_offset_align;
}

Finding check_disk(const Path& folder) {
  const Result<Duration> time = median_sync_time(folder);
  if (!time) return failure(time.error().message, "give --data a writable folder on the host's local disk");
  if (struct statvfs mount{}; ::statvfs(folder.c_str(), &mount) == 0 && (mount.f_flag & ST_NOEXEC) != 0) {
    return failure(folder.string() + " is mounted noexec, and a host runs guests from its data folder",
                   "mount it with exec, or give the host another --data");
  }
  if (const uint32_t sector = sector_size(folder); sector > witness::kSectorSize) {
    return failure(fmt::format("{} has sectors of {}, and a witness writes {} at a time", folder.string(),
                               format_size(sector), format_size(witness::kSectorSize)),
                   "give the host a --data on another disk");
  }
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
  struct stat first{};
  ::stat(file.c_str(), &first);
  for (const char* suffix : {"", ".next", ".old"}) {
    const std::string name = file.string() + suffix;
    struct stat status{};
    if (::stat(name.c_str(), &status) != 0) continue;
    if (status.st_uid != first.st_uid && status.st_uid != 0)
      return warning(name + " has another owner than " + file.string(), "remove it, unless you made it");
    if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
      return warning("others may read " + name + ", and run code on any host", "chmod 600 " + name);
  }
  return good(file.string() + " is its owner's alone");
}

Finding check_hosts(const Cluster& cluster) {
  const auto hosts = cluster.directory->hosts();
  if (!hosts) return failure(hosts.error().message, "start etcd");
  const Reports reports = ask_hosts(cluster, addresses_of(*hosts), 2s);
  for (const directory::HostInfo& host : *hosts) {
    if (const auto& report = reports.at(host.address); !report) {
      return failure(host.name + " does not answer: " + report.error().message,
                     report.error().code == EKEYREJECTED
                         ? "give it and this command the same secret"
                         : "start it, or check its --advertise and the firewall");
    }
  }
  const protocol::Spec smallest{.name = "a new workload", .heap_bytes = kMiB, .image_bytes = kMiB};
  if (const auto placed = PrimaryChooser(cluster).choose(smallest, ~channel::kRuntimeFeatures); !placed) {
    return failure(placed.error().message,
                   "a workload needs three hosts that have its roles and room, and are not being drained");
  }
  return good(fmt::format("{} running; all answer, and can take a workload", hosts->size()));
}

std::vector<Finding> check_shared_disks(const Cluster& cluster) {
  const protocol::SharedDisks shared =
      directory::shared_disks(cluster.directory->hosts().value_or(std::vector<directory::HostInfo>()));
  std::vector<Finding> findings;
  findings.reserve(shared.groups.size());
  for (const protocol::SharedDisks::Group& group : shared.groups) {
    findings.push_back(
        warning(fmt::format("{} share a disk{}", fmt::join(group, ", "),
                            shared.has_another ? "" : ", whose loss would lose every workload"),
                "give each host's --data a disk of its own"));
  }
  return findings;
}

// Each host tests its own privileges and its kernel.
std::vector<Finding> check_client_devices(const Cluster& cluster) {
  std::vector<Finding> findings;
  size_t working = 0;
  for (const directory::HostInfo& host :
       cluster.directory->hosts().value_or(std::vector<directory::HostInfo>())) {
    working += host.client_problem.empty() && !host.client_subnets.empty();
    if (!host.client_problem.empty())
      findings.push_back(failure(host.name + ": " + host.client_problem,
                                 "mend that, and for a capability or a kernel feature restart the host"));
  }
  if (findings.empty() && working > 0)
    findings.push_back(good(fmt::format("{} hosts can serve them", working)));
  return findings;
}

// Reads each as its hosts do.
std::vector<Finding> check_records(const Cluster& cluster) {
  const Result<directory::Listing> listing = cluster.directory->list_each();
  if (!listing) return {failure(listing.error().message, "start etcd")};
  std::vector<Finding> findings;
  for (const directory::UnreadableRecord& record : listing->unreadable)
    findings.push_back(
        failure(record.problem, record.is_newer ? "upgrade ccr here" : "ccr recover " + record.name));
  std::vector<Result<protocol::Lookup>> lookups(listing->readable.size());
  in_parallel(lookups.size(), kLookupsAtOnce, [&](size_t index) {
    const protocol::Spec& spec = listing->readable[index].record.spec;
    lookups[index] = cluster.directory->lookup(spec.name, spec.id);
  });
  for (const Result<protocol::Lookup>& lookup : lookups) {
    if (lookup) continue;
    findings.push_back(failure(lookup.error().message,
                               lookup.error().code == 0 ? "etcdctl del that key" : "run this again"));
  }
  if (findings.empty())
    findings.push_back(good(fmt::format("{} in etcd, and all can be read", lookups.size())));
  return findings;
}

Finding check_gateways(const Cluster& cluster) {
  const auto gateways = cluster.directory->gateways();
  if (!gateways) return failure(gateways.error().message, "start etcd");
  for (const directory::GatewayInfo& gateway : *gateways) {
    for (const auto& [workload, reason] : gateway.failures) {
      if (std::ranges::count(gateway.serving, workload) == 0)
        return failure(gateway.name + ": " + reason, "free that port");
    }
  }
  for (const directory::GatewayInfo& gateway : *gateways) {
    if (std::ranges::count(*gateways, gateway.name, &directory::GatewayInfo::name) > 1)
      return warning("several are named " + gateway.name, "stop all but one, or give them other names");
  }
  const auto has_address = [](const protocol::Lookup& one) { return one.record.spec.has_address(); };
  const auto workloads = cluster.directory->list();
  if (workloads && !workloads->empty() && std::ranges::all_of(*workloads, has_address))
    return good("none is needed, since every workload has an address");
  const std::string text = fmt::format("{} running", gateways->size());
  return gateways->size() < 2 ? warning(text, "run two, so that clients have one to reconnect to")
                              : good(text);
}

// The checks of etcd have said what is wrong with it.
Result<Cluster> open_cluster(const Common& common) {
  Cluster cluster = CCR_TRY(Cluster::open(common));
  if (!cluster.directory->gateways()) return fail("mend etcd first");
  return cluster;
}

class DoctorCommand : public Command {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "doctor", "Check this machine and the cluster, and say how to fix them",
                    "  ccr doctor --data /var/lib/ccr");
    add_path(*app, "--data", data_, "DIR", "The folder whose disk to time (this one)");
    app->add_flag("--json", json_, "Print JSON");
    return app;
  }

  Result<> run(const Common& common) override {
    show("kernel", check_kernel());
    show("cpu", check_cpu());
    show("memory", check_memory());
    show("limits", check_limits());
    show("disk", check_disk(data_));
    if (!common.secret_file.empty()) show("secret", check_secret(common.secret_file));
    for (const Finding& finding : check_etcd(common.etcd)) show("etcd", finding);
    if (const Result<Cluster> cluster = open_cluster(common)) {
      for (const Finding& finding : check_records(*cluster)) show("records", finding);
      show("hosts", check_hosts(*cluster));
      for (const Finding& finding : check_shared_disks(*cluster)) show("disks", finding);
      for (const Finding& finding : check_disk_sizes(*cluster)) show("disks", finding);
      for (const Finding& finding : check_notaries(*cluster)) show("notaries", finding);
      for (const Finding& finding : check_client_devices(*cluster)) show("addresses", finding);
      show("gateways", check_gateways(*cluster));
      for (const Finding& finding : check_clients(*cluster)) show("clients", finding);
    } else {
      show("cluster", warning("not checked", cluster.error().message));
    }
    if (json_) say("{}", json_text({{"checks", checks_}}, 2));
    if (failures_ > 0) return fail("{} of the checks failed", failures_);
    return {};
  }

 private:
  void show(std::string_view subject, const Finding& finding) {
    if (finding.level == Finding::Level::kFailure) ++failures_;
    const auto level = static_cast<size_t>(finding.level);
    if (json_) {
      constexpr std::array<std::string_view, 3> kResults{"ok", "warn", "fail"};
      return checks_.push_back(
          {{"check", subject}, {"result", kResults.at(level)}, {"text", finding.text}, {"fix", finding.fix}});
    }
    constexpr std::array<std::string_view, 3> kLabels{"ok", "warn", "FAIL"};
    say("{:6}{:10}{}", kLabels.at(level), subject, one_line(finding.text));
    if (!finding.fix.empty()) say("{:16}fix: {}", "", finding.fix);
  }

  Path data_ = ".";
  bool json_ = false;
  std::vector<Json> checks_;
  int failures_ = 0;
};

}  // namespace

std::unique_ptr<Command> doctor_command() { return std::make_unique<DoctorCommand>(); }

}  // namespace ccr::cli
