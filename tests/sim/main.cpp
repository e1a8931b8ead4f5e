// ccr-sim: runs the shipped protocol through seeded faults. README.md says how to use it.
#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "tests/sim/run.h"

namespace ccr::sim {
namespace {

// What all threads have found.
class Tally {
 public:
  void run_seed(uint64_t seed, Trace trace, bool has_address) {
    try {
      const Outcome outcome = run(seed, trace, has_address);
      const std::lock_guard lock(mutex_);
      ++endings_.at(static_cast<size_t>(outcome.ending));
      longest_pause_ = std::max(longest_pause_, {outcome.pause, seed});
      simulated_ += outcome.simulated;
    } catch (const std::exception& failure) {
      fmt::print("seed {} failed: {}\n", seed, failure.what());
      ++failures;
    }
  }

  void print() const {
    for (size_t ending = 0; ending < endings_.size(); ++ending) {
      fmt::print("{:8} {}\n", endings_[ending], kEndingNames.at(ending));
    }
    fmt::print("{:8} failed\n{:.1f} hours simulated; the longest pause of one fault was {} ms, in seed {}\n",
               failures.load(), to_seconds(simulated_) / 3600, longest_pause_.first / 1ms,
               longest_pause_.second);
  }

  std::atomic<uint64_t> failures = 0;

 private:
  std::mutex mutex_;
  std::array<uint64_t, kEndingNames.size()> endings_{};
  std::pair<Duration, uint64_t> longest_pause_{};
  Duration simulated_{};
};

}  // namespace
}  // namespace ccr::sim

int main(int argc, char** argv) {
  using ccr::sim::Trace;
  CLI::App app("Runs the replication protocol through seeded faults, and checks its promises.");
  std::pair<uint64_t, uint64_t> seeds{0, 1000};
  unsigned jobs = 1;
  uint64_t max_failures = 20;
  CLI::Option* range = app.add_option("--seeds", seeds, "From A up to but not including B")->delimiter(':');
  CLI::Option* one = app.add_option_function<uint64_t>(
      "--seed", [&](uint64_t seed) { seeds = {seed, seed + 1}; }, "Only this one");
  range->type_name("A:B")->excludes(one);
  app.add_option("--jobs", jobs, "Threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", max_failures, "Stop after this many")->check(CLI::PositiveNumber);
  bool has_address = false;
  app.add_flag("--address", has_address, "The workload has an address in place of gateways");
  bool events = false;
  bool messages = false;
  app.add_flag("--trace", events, "Print faults, records and changes of role")->needs(one);
  app.add_flag("--messages", messages, "Print those, and every message")->needs(one);
  CLI11_PARSE(app, argc, argv);
  const Trace trace = messages ? Trace::kMessages : events ? Trace::kEvents : Trace::kNone;

  ccr::sim::Tally tally;
  std::atomic<uint64_t> next = seeds.first;
  std::vector<std::jthread> threads(jobs);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint64_t seed = next++; seed < seeds.second && tally.failures < max_failures; seed = next++) {
        tally.run_seed(seed, trace, has_address);
      }
    });
  }
  threads.clear();
  tally.print();
  return tally.failures == 0 ? 0 : 1;
}
