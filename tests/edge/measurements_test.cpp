// These print the numbers of journal/address-tcp.md, and run only with --gtest_also_run_disabled_tests.
// Variables in the environment change their settings.
#include <fstream>

#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

int setting(const char* name, int usual) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : usual;
}

Duration cpu_time_of(pid_t process) {
  int64_t nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", process)) >> nanoseconds;
  return Duration(nanoseconds);
}

using Measurement = Rig;
INSTANTIATE_TEST_SUITE_P(Families, Measurement, testing::Bool(), family_name);

TEST_P(Measurement, DISABLED_LongestWaitInEachFault) {
  workload_->commit_time = 1ms * setting("COMMIT_MS", 10);
  if (setting("REAL_PACKETS", 1) != 0) network_->make_real_packets();
  if (const char* command = std::getenv("ON_CLIENTS")) network_->run(Network::kClients, command);
  std::map<std::string, std::vector<Peer*>> kinds;
  const auto add = [&](const char* kind, int usual, const Peer::Habits& habits) {
    for (int i = 0; i < setting(kind, usual); ++i) kinds[kind].push_back(&connect(tcp::kEchoPort, habits));
  };
  add("STREAMS", 100, {.interval = 10ms});
  add("PINGS", 40, {});
  add("BULKS", 4, {.message_bytes = 100'000});
  add("IDLERS", 0, {.interval = 1s});
  ASSERT_TRUE(run_until_all_progress());
  if (const int loss = setting("LOSS_PER_THOUSAND", 0)) network_->lose(loss);
  std::map<std::string, std::vector<int64_t>> waits;
  for (int i = 0; i < setting("FAULTS", 20); ++i) {
    run_for(300ms);
    for (Peer& peer : peers_) peer.take_longest_wait();
    const auto fault = static_cast<Fault>(i % 4);
    fail_over(fault);
    ASSERT_TRUE(run_until_all_progress());  // so every message of that time is whole
    for (const auto& [kind, peers] : kinds) {
      Duration longest{};
      for (Peer* peer : peers) longest = std::max(longest, peer->take_longest_wait());
      waits[fmt::format("{}, {}", std::array{"kill", "power cut", "freeze", "cut off"}[i % 4], kind)]
          .push_back(longest / 1ms);
    }
  }
  for (auto& [name, list] : waits) {
    std::ranges::sort(list);
    fmt::print("{:20} median {:5} ms, worst {:5}\n", name, list[list.size() / 2], list.back());
  }
  finish_all();
}

TEST_P(Measurement, DISABLED_CostOfARequest) {
  workload_->commit_time = 1us * setting("COMMIT_US", 500);
  const size_t bytes = setting("BYTES", 100);
  for (int i = 0; i < setting("PEERS", 200); ++i) connect(tcp::kEchoPort, {.message_bytes = bytes});
  const auto count = [&] {
    double requests = 0;
    for (const Peer& peer : peers_)
      requests += static_cast<double>(peer.received()) / static_cast<double>(bytes);
    return std::array<double, 4>{requests, to_seconds(cpu_time_of(primary_)),
                                 static_cast<double>(workload_->change_bytes),
                                 static_cast<double>(workload_->controls().late_acks)};
  };
  run_for(1s);
  const auto before = count();
  run_for(3s);
  const auto after = count();
  const double requests = after[0] - before[0];
  fmt::print(
      "{:.0f} requests/s. For each: {:.2f} us of the primary, {:.2f} bytes of changes, {:.3f} late ACKs\n",
      requests / 3, (after[1] - before[1]) * 1e6 / requests, (after[2] - before[2]) / requests,
      (after[3] - before[3]) / requests);
  finish_all();
}

}  // namespace
}  // namespace ccr::edge
