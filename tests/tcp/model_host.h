// A simulated primary: a Service and a stand-in guest, on a ModelKernel.
#pragma once

#include "tests/tcp/model_kernel.h"
#include "tests/tcp/stand_in.h"

namespace ccr::protocol::tcp {

class ModelHost {
 public:
  ModelHost(const TestCheckpoint& checkpoint, ModelKernel::Wire wire, uint64_t seed, const Time& now);

  // These go on while the process is frozen.
  void receive(Packet packet);
  ModelKernel& kernel() { return kernel_; }

  // Its process. The Service ticks only when it was called, or has asked to.
  void listen();
  void run();
  std::optional<TestEntry> close_epoch_if_wanted();
  void release_epoch(Time lease);  // the first starts the Service
  void ask();                      // for the address

  Service& service() { return *service_; }
  StandIn& guest() { return guest_; }
  Time lease() const { return lease_; }

 private:
  ModelKernel kernel_;
  const Time& now_;
  StandIn guest_;
  std::optional<Service> service_;
  Time due_{};
  Time lease_ = Time::min();
  bool has_closed_epoch_ = false;
  bool is_listening_ = false;
  bool is_started_ = false;
};

}  // namespace ccr::protocol::tcp
