// A simulated primary: a Service and a stand-in guest, on a kernel of model sockets behind the real gates.
#pragma once

#include <random>

#include "tests/tcp/model_tcp.h"
#include "tests/tcp/stand_in.h"

namespace ccr::protocol::tcp {

class ModelHost final : Kernel {
 public:
  struct Wire {
    std::function<void(Packet)> send;
    std::function<void()> claim;
  };
  ModelHost(const TestCheckpoint& checkpoint, Wire wire, uint64_t seed, const Time& now);

  // Its kernel, which goes on while the process is frozen.
  void receive(Packet packet);
  void tick_kernel();
  void close_sockets();  // as the kernel does for a process that has died

  // Its process. The Service ticks only when it was called, or has asked to.
  void run();
  std::optional<TestEntry> close_epoch_if_wanted();
  void release_epoch(Time lease);  // the first starts the Service
  void ask();                      // for the address

  Service& service() { return *service_; }
  StandIn& guest() { return guest_; }
  Time lease() const { return lease_; }

  int captures_lost_percent = 0;

 private:
  class ModelSocket;

  Result<std::unique_ptr<Socket>> open_socket(ConnectionId id, const Handshake& handshake,
                                              const Gate& gate) override;
  void send(const Segment& segment, Recipient recipient) override;
  bool can_reach(const Ip& ip) override { return ip.is_v4(); }
  void announce() override { wire_.claim(); }
  void answer(const Neighbour& /*neighbour*/) override { wire_.claim(); }
  uint64_t random() override;

  Wire wire_;
  std::mt19937_64 random_;
  const Time& now_;
  std::map<Tuple, ModelSocket*> sockets_;
  std::vector<Segment> captures_;
  StandIn guest_;
  std::optional<Service> service_;
  Time due_{};
  Time lease_ = Time::min();
  bool has_closed_epoch_ = false;
  bool is_started_ = false;
};

}  // namespace ccr::protocol::tcp
