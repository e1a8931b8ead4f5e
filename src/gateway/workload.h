// Serves one workload at a gateway, on a thread of its own: its clients on one side, the links to its
// copies on the other, and protocol::GatewayStream between them. The owner's thread calls the public part.
#pragma once

#include <thread>

#include "gateway/clients.h"
#include "peers/peers.h"

namespace ccr::gateway {

// What a gateway's workloads have in common. It outlives them.
struct Surroundings {
  net::Security security;
  std::function<Result<protocol::Lookup>(const protocol::Spec&)> lookup;  // blocks; any thread calls it
  std::function<Result<protocol::Lookup>(const protocol::Record&, int64_t)> swap;  // the same
  int descriptor_limit = 0;                                                        // see Clients
};

class Workload final : private protocol::GatewayEnvironment {
 public:
  static Result<std::unique_ptr<Workload>> start(const Surroundings& surroundings,
                                                 const net::SocketAddress& address,
                                                 const protocol::Record& record, WorkloadCounters& counters);
  ~Workload() override = default;  // resets the clients, frees the port, and waits for a lookup under way

  void update(const protocol::Record& record);
  void request_stop() { thread_.request_stop(); }  // lets many workloads wind down at once

 private:
  Workload(const Surroundings& surroundings, std::unique_ptr<net::Loop> loop,
           std::unique_ptr<net::Loop> sockets, Fd listener, protocol::GatewayId id,
           const protocol::Record& record, WorkloadCounters& counters);
  peers::Peers::Handlers link_handlers();
  void run(const std::stop_token& stop);
  Time step();

  void deliver(const Event& event) override { clients_.deliver(event); }
  void reset(protocol::GatewayId new_id, const std::string& reason) override;
  void ask_etcd(std::function<Result<protocol::Lookup>()> request);
  void lookup() override;
  void swap(const protocol::Record& objection, int64_t expected_revision) override;
  void accepted(protocol::Term term, const protocol::Member& primary) override;
  uint64_t random_id() override;

  const Surroundings& surroundings_;
  WorkloadCounters& counters_;
  const std::unique_ptr<net::Loop> loop_;
  std::jthread lookup_thread_;
  peers::Peers peers_;
  protocol::GatewayStream stream_;
  Intake intake_;
  Clients clients_;
  bool missed_standby_ = false;
  std::jthread thread_;
};

}  // namespace ccr::gateway
