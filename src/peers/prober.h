// Tests the paths from this process to the hosts that it is asked about, and answers other processes' tests,
// on a thread of its own. One test serves all workloads that share a path. Any thread may call.
#pragma once

#include <mutex>
#include <thread>

#include "peers/path_probe.h"

namespace ccr::peers {

class Prober {
 public:
  explicit Prober(net::Security security);

  // What is known so far, and kClear until then. The test goes on while somebody asks every few seconds.
  protocol::PathState path_to(const net::Address& host);
  void accept(const nlohmann::json& hello, net::Incoming incoming);  // throws nlohmann::json::exception

 private:
  struct Interest {
    protocol::PathState path = protocol::PathState::kClear;
    Time asked{};
  };

  void run(const std::stop_token& stop);
  void follow_interests();
  void on_change(const net::Address& host, protocol::PathState path);
  Duration rest() const;

  const net::Security security_;
  std::mutex mutex_;
  std::map<net::Address, Interest> interests_;  // the rest belongs to the thread
  net::Loop loop_;
  ThinRounds thin_rounds_;
  std::map<net::Address, PathProbe> probes_;
  std::map<uint64_t, ProbeAnswerer> answerers_;
  std::jthread thread_;
};

}  // namespace ccr::peers
