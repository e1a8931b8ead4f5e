// A test of an address on the real kernel. Each primary is a child process with an Edge and a stand-in guest.
// The test's own thread is their replica, and all their clients.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "base/mapping.h"
#include "edge/edge.h"
#include "net/byte_queue.h"
#include "tests/edge/network.h"
#include "tests/edge/peer.h"
#include "tests/tcp/stand_in.h"

namespace ccr::edge {

Result<Reservation> reserve(const tcp::Subnet& address);  // on the machine that the thread is in

inline Dismissal dismissal_of(uint64_t term) { return Dismissal(tcp::CookieKey{{term << 8, term << 16}}); }

// One address, with its checkpoint and its primaries.
class Workload {
 public:
  // In memory that all its primaries share with the test.
  struct Controls {
    std::atomic<bool> is_asleep;
    std::atomic<bool> only_catches;  // a successor, before it takes over
    std::atomic<bool> dismisses;     // likewise, its predecessor
    std::atomic<bool> has_receipt;

    std::atomic<uint16_t> port_to_dial;
    std::atomic<uint8_t> host_to_dial;
    std::atomic<uint32_t> serving;  // the term
    std::atomic<uint64_t> rollbacks;
    std::atomic<uint64_t> challenged;
    std::atomic<uint64_t> late_acks;
  };

  Workload(const Network& network, net::Loop& loop, int last_part);
  ~Workload();

  // Deposes the primary, if there is one, and returns the new one's process. That loads its filter while it
  // takes notice, as a standby would have done before.
  pid_t start_primary(Network::Machine machine, Duration notice = {});
  void kill(pid_t primary);
  void step(Time now);

  const tcp::Ip& ip() const { return address_.ip; }
  bool is_served() const { return controls().serving == term_; }
  Controls& controls() const { return *reinterpret_cast<Controls*>(controls_.data()); }

  tcp::TestCheckpoint checkpoint;
  Duration commit_time = 2ms;
  bool listens_early = true;  // as a successor does unless there was an outage
  bool is_stalled = false;    // entries are neither applied nor acknowledged
  uint64_t entries = 0;
  uint64_t change_bytes = 0;

 private:
  [[noreturn]] void run_primary(Reservation reservation, const Fd& link);

  const Network& network_;
  net::Loop& loop_;
  const tcp::Subnet address_;
  Mapping controls_;
  uint32_t term_ = 0;
  std::vector<pid_t> primaries_;
  std::vector<Fd> links_;  // the last is the primary's
  net::Watch watch_;
  net::ByteQueue arrived_;
  std::deque<Time> answers_;
};

class Rig : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override;

  Workload& add_workload(int last_part, Network::Machine machine);  // it is served on return
  Peer& connect(uint16_t port, const Peer::Habits& habits = {}, const Workload* to = nullptr);
  Fd open_socket() const;
  Peer& connect(Fd socket, uint16_t port, const Peer::Habits& habits, const Workload* to = nullptr);
  Peer& accept_dial(uint16_t port, const Peer::Habits& habits = {});  // has the guest dial, and waits

  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration patience = 20s);
  void run_for(Duration duration);
  [[nodiscard]] bool run_until_all_progress();  // the peers that read, and have not ended
  void finish_all();                            // expects each to end in order

  const tcp::ConnectionRecord& record() const;  // of the first peer, or an empty one

  enum class Fault : uint8_t { kKill, kPowerCut, kFreeze, kCutOff };
  void fail_over(Fault fault);  // to the other host

  std::optional<Network> network_;
  net::Loop loop_;
  std::list<Workload> workloads_;
  Workload* workload_ = nullptr;
  pid_t primary_ = 0;
  Network::Machine machine_ = Network::kFirstHost;
  std::list<Peer> peers_;
};

inline std::string family_name(const testing::TestParamInfo<bool>& is_v6) {
  return is_v6.param ? "V6" : "V4";
}

}  // namespace ccr::edge
