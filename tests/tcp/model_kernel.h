// A kernel of model sockets behind the real gates, in place of an edge::Edge. It goes on while the process
// that has its Service is frozen.
#pragma once

#include <deque>
#include <random>

#include "protocol/tcp/service.h"
#include "tests/tcp/model_tcp.h"

namespace ccr::protocol::tcp {

class ModelKernel final : public Kernel {
 public:
  struct Wire {
    std::function<void(Packet)> send;
    std::function<void()> claim;
    std::function<void()> recall{};
  };
  ModelKernel(Wire wire, uint64_t seed, const Time& now) : wire_(std::move(wire)), random_(seed), now_(now) {}

  void receive(Packet packet);                    // only once the Service listens
  void keep(const Packet& packet);                // all that it does with one once its process has died
  std::vector<Packet> give_back(uint64_t asker);  // each once
  void tick();
  Time due() const;
  void close_sockets();         // as it does for a process that has died
  bool tell(Service& service);  // what has come since the last call. Returns whether anything has

  int captures_lost_percent = 0;

 private:
  class ModelSocket;

  Result<std::unique_ptr<Socket>> open_socket(ConnectionId id, const Handshake& handshake,
                                              const Gate& gate) override;
  void send(const Segment& segment, Recipient recipient) override;
  bool can_reach(const Ip& ip) override { return ip.is_v4(); }
  void announce() override { wire_.claim(); }
  void answer(const Neighbour& /*neighbour*/) override { wire_.claim(); }
  void recall() override {
    if (wire_.recall) wire_.recall();
  }
  uint64_t random() override;

  Wire wire_;
  std::mt19937_64 random_;
  const Time& now_;
  std::map<Tuple, ModelSocket*> sockets_;
  std::vector<Segment> captures_;
  struct Kept {
    Time arrived;
    Packet packet;
    uint32_t own_first;
  };
  std::deque<Kept> kept_;
  uint64_t asker_ = 0;
  size_t given_ = 0;  // of those
};

}  // namespace ccr::protocol::tcp
