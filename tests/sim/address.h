// What copy::AddressServer does for a copy in memory: the shipped AddressStream and tcp::Service, on a model
// kernel. That goes on while its machine is paused.
#pragma once

#include "protocol/liveness/fence.h"
#include "protocol/streams/address_stream.h"
#include "tests/sim/machine.h"
#include "tests/tcp/model_kernel.h"

namespace ccr::sim {

class Cluster;
class Copy;

// What a packet filter knows of dismissals. It outlives its owner.
struct FilterState {
  std::optional<protocol::Tenure> dismissible_as;
  bool is_dismissed = false;
};

class Address final : private protocol::AddressEnvironment {
 public:
  Address(Cluster& cluster, Copy& copy) : cluster_(cluster), copy_(copy) {}

  // For its copy, before and after the node's tick.
  void read(Time now);
  Time write(Time now);
  void end_term(bool may_restart);
  void stop();

  // For the subnet.
  const Machine& machine() const;
  void receive(const protocol::tcp::Packet& packet);
  void ask();
  const std::shared_ptr<FilterState>& filter() const { return filter_; }
  void on_receipt(const protocol::Tenure& dismissed);

 private:
  void lead();
  void flush();
  void set_kernels_alarm();

  void resolve(ConnectionId dial, const std::string& destination) override;
  bool is_dead(const protocol::tcp::Connection& /*socket*/) override { return false; }
  void warn(const std::string& text) override;

  Cluster& cluster_;
  Copy& copy_;
  Time now_{};
  std::optional<protocol::tcp::ModelKernel> kernel_;
  std::optional<protocol::AddressStream> stream_;
  std::optional<protocol::tcp::Service> service_;
  std::shared_ptr<FilterState> filter_;
  std::optional<protocol::Tenure> receipt_;
  uint64_t streams_made_ = 0;
  protocol::Term term_ = 0;
  protocol::GatewayId stream_id_ = 0;
  uint64_t generation_ = 0;
  bool is_attached_ = false;
  bool is_listening_ = false;
  bool is_started_ = false;
  Time stream_due_ = Time::max();
  Time kernels_alarm_ = Time::max();           // in true time
  std::vector<protocol::tcp::Packet> queued_;  // until the observer has seen what this step released
  bool is_claiming_ = false;
};

}  // namespace ccr::sim
