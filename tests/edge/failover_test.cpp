#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

using Failover = Rig;
INSTANTIATE_TEST_SUITE_P(Families, Failover, testing::Bool(),
                         [](const auto& is_v6) { return is_v6.param ? "V6" : "V4"; });

TEST_P(Failover, EveryKindOfPeerKeepsEveryByte) {
  for (int i = 0; i < 20; ++i) connect(tcp::kEchoPort, {.interval = 5ms});
  for (int i = 0; i < 10; ++i) connect(tcp::kEchoPort);
  connect(tcp::kEchoPort, {.message_bytes = 100'000});
  connect(tcp::kEchoPort, {.message_bytes = 100'000, .interval = 5ms, .reads = false});
  connect(tcp::kSinkPort, {.message_bytes = 1000, .interval = 5ms, .echoed = tcp::kShortBytes});
  accept_dial(7000);
  ASSERT_TRUE(run_until_all_progress());
  for (const Fault fault : {Fault::kKill, Fault::kPowerCut, Fault::kFreeze, Fault::kCutOff}) {
    connect(tcp::kEchoPort, {.total = 100});
    fail_over(fault);
  }
  finish_all();
}

TEST_P(Failover, DISABLED_Pauses) {
  const auto setting = [](const char* name, int usual) {
    return std::getenv(name) ? std::atoi(std::getenv(name)) : usual;
  };
  workload_->commit_time = 1ms * setting("COMMIT_MS", 10);
  if (setting("REAL", 1) != 0) network_->make_real_packets();
  if (setting("LOSS", 0) != 0) network_->lose(setting("LOSS", 0));
  if (std::getenv("CLIENTS_RUN")) network_->run(Network::kClients, std::getenv("CLIENTS_RUN"));
  std::map<std::string, std::vector<Peer*>> kinds;
  for (int i = 0; i < setting("STREAM", 100); ++i)
    kinds["stream"].push_back(&connect(tcp::kEchoPort, {.interval = 10ms}));
  for (int i = 0; i < setting("PING", 40); ++i) kinds["ping"].push_back(&connect(tcp::kEchoPort));
  for (int i = 0; i < setting("BULK", 4); ++i)
    kinds["bulk"].push_back(&connect(tcp::kEchoPort, {.message_bytes = 100'000}));
  std::map<std::string, std::vector<int64_t>> waits;
  for (int i = 0; i < setting("FAULTS", 20); ++i) {
    run_for(300ms);
    for (Peer& peer : peers_) peer.take_longest_wait();
    const Time began = Clock::now();
    fail_over(static_cast<Fault>(i % 4));
    const auto whole = (Clock::now() - began) / 1ms;
    waits[i % 4 == 0 ? "kill, whole" : "silent, whole"].push_back(whole);
    for (const auto& [kind, peers] : kinds) {
      Duration longest{};
      for (Peer* peer : peers) longest = std::max(longest, peer->take_longest_wait());
      waits[(i % 4 == 0 ? "kill, " : "silent, ") + kind].push_back(longest / 1ms);
    }
    if (whole > setting("STOP_MS", 100000)) break;
  }
  for (auto& [name, list] : waits) {
    std::ranges::sort(list);
    fmt::print("{:16} median {:5} ms, worst {:5}\n", name, list[list.size() / 2], list.back());
  }
  finish_all();
}

}  // namespace
}  // namespace ccr::edge
