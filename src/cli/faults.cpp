// `ccr faults`.
#include <algorithm>

#include "channel/symbols.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

constexpr Duration kSampleInterval = 50ms;
constexpr size_t kMaxFunctions = 20;

struct Profile {
  uint64_t faults = 0;
  Duration time{};
  std::map<uint32_t, double> by_instruction;

  // The guest keeps only its latest faults, so those stand for all since the last sample.
  void add(const channel::FaultSample& sample, uint64_t added) {
    faults += added;
    const size_t known = std::min<uint64_t>(added, sample.instructions.size());
    for (size_t index = 0; index < known; ++index)
      by_instruction[sample.instructions[index]] += static_cast<double>(added) / static_cast<double>(known);
  }
};

class FaultsCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "faults", "Name the functions whose stores still take page faults",
                                "  ccr faults book --seconds 10");
    required(add_name(*app, "WORKLOAD", name_, "Its name"));
    add_number(*app, "--seconds", seconds_, 1, 3600, "How long to watch (default 2)");
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    const protocol::Record record = CCR_TRY(cluster.find(name_));
    if (record.primary.id == 0) return fail("{} is down", name_);
    const Result<Profile> profile = watch(cluster, record);
    if (!profile)
      return fail("cannot watch {} on {}: {}", name_, record.primary.host, profile.error().message);

    say("{}: {} faults in {:.1f} s", name_, profile->faults, to_seconds(profile->time));
    if (profile->faults == 0) return {};
    if (profile->by_instruction.empty())
      return fail("the runtime in its program is too old to say where: link it again");
    const channel::Symbols symbols(
        CCR_TRY(cluster.host(record.primary.address).program(record.spec.program_hash)));
    if (symbols.empty())
      note("Its program is stripped. Give these addresses to `addr2line -fCe UNSTRIPPED`.");
    show(*profile, symbols);
    return {};
  }

  Result<Profile> watch(const Cluster& cluster, const protocol::Record& record) const {
    const control::Client host = cluster.host(record.primary.address);
    Profile profile;
    uint64_t total = CCR_TRY(host.faults(record.spec.id)).total;
    const Ticker ticker(name_ + ": watching");
    for (const Time began = Clock::now(); profile.time < std::chrono::seconds(seconds_);) {
      CCR_TRY(cluster.pause(kSampleInterval));
      const channel::FaultSample sample = CCR_TRY(host.faults(record.spec.id));
      if (sample.total < total) return fail("its guest has restarted");
      profile.add(sample, sample.total - std::exchange(total, sample.total));
      profile.time = Clock::now() - began;
    }
    return profile;
  }

  static void show(const Profile& profile, const channel::Symbols& symbols) {
    std::map<std::string, double> by_name;
    for (const auto& [address, faults] : profile.by_instruction) by_name[symbols.name_at(address)] += faults;
    std::vector<std::pair<std::string, double>> ranked(by_name.begin(), by_name.end());
    std::ranges::sort(ranked, [](const auto& one, const auto& other) { return one.second > other.second; });

    std::vector<Row> rows{{"FAULTS/S", "SHARE", "FUNCTION"}};
    for (const auto& [name, faults] : std::span(ranked).first(std::min(ranked.size(), kMaxFunctions))) {
      rows.push_back({fmt::format("{:.1f}", faults / to_seconds(profile.time)),
                      fmt::format("{:.1f}%", 100 * faults / static_cast<double>(profile.faults)),
                      one_line(name)});
    }
    for (const std::string& line : align(rows)) say("{}", line);
    if (ranked.size() > kMaxFunctions) say("and {} more", ranked.size() - kMaxFunctions);
  }

  std::string name_;
  uint32_t seconds_ = 2;
};

}  // namespace

std::unique_ptr<Command> faults_command() { return std::make_unique<FaultsCommand>(); }

}  // namespace ccr::cli
