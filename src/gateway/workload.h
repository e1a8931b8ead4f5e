// Serves one workload at a gateway, on a thread of its own: its clients on one side, the links to its
// copies on the other, and protocol::GatewayStream between them. The owner's thread calls the public part.
#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "directory/nodes.h"
#include "gateway/clients.h"
#include "gateway/served_records.h"
#include "gateway/wait_meter.h"
#include "net/pollers.h"
#include "peers/peers.h"

namespace ccr::gateway {

// What a gateway's workloads have in common. It outlives them.
struct Surroundings {
  net::Security security;
  std::function<void()> recheck_etcd;  // any thread calls it, and it must not block
  std::function<void(const protocol::Record&)> object = [](const auto&) {};  // likewise
  std::function<void()> on_other_ports = [] {};  // likewise: a sealed record has changed them
  int descriptor_limit = 0;                      // see ClientLimits
  std::string name{};
  peers::Prober* prober = nullptr;
  peers::Beats* beats = nullptr;
  ServedRecords* served = nullptr;
  Proxies proxies{};
  Duration silence_limit = ClientLimits().silence;
  std::shared_ptr<net::Pollers> pollers = std::make_shared<net::Pollers>();
};

class Workload final : private protocol::GatewayEnvironment {
 public:
  using Verdict = std::shared_future<bool>;  // of a handover: whether the sockets are this process's

  static Result<std::unique_ptr<Workload>> start(const Surroundings& surroundings,
                                                 const net::SocketAddress& address,
                                                 const protocol::Record& record, WorkloadCounters& counters);
  // Touches no socket before the verdict. Without listeners it accepts nobody.
  static Result<std::unique_ptr<Workload>> inherit(const Surroundings& surroundings, Inheritance inheritance,
                                                   Verdict verdict, WorkloadCounters& counters);
  ~Workload() override = default;  // resets the clients, and frees the port

  void update(const protocol::Record& record);
  std::optional<protocol::Record> take_sealed();  // the latest that a copy has sent since the last call
  void listen(std::vector<Fd> listeners);         // with none, it stops
  void change_ports(std::vector<Fd> added, const protocol::Spec& spec);
  std::future<directory::ClientsLeft> list_clients();
  std::future<std::vector<Blob>> list_unsent_output();
  // Until the verdict is there.
  std::future<Result<Bequest>> pause(Verdict verdict, std::shared_ptr<EstateFile> file);
  void request_stop() { thread_.request_stop(); }  // lets many workloads wind down at once

 private:
  Workload(const Surroundings& surroundings, std::unique_ptr<net::Loop> loop,
           std::unique_ptr<net::Loop> sockets, const protocol::GatewayStream::Saved& stream,
           WorkloadCounters& counters);
  static Result<std::unique_ptr<Workload>> create(const Surroundings& surroundings,
                                                  const protocol::GatewayStream::Saved& stream,
                                                  WorkloadCounters& counters);
  void share_memories(ServedRecords& served);
  Result<> start_thread();
  Result<Bequest> bequeath(EstateFile& file);
  template <typename Question>
  auto ask(Question question);
  bool await_verdict();
  peers::Peers::Handlers link_handlers();
  void on_roster(protocol::PeerId from, const protocol::Message& roster);
  void run(const std::stop_token& stop);
  Time step();
  void meter_waits(Time now);

  void deliver(const Event& event) override { clients_.deliver(event); }
  void reset(protocol::GatewayId new_id, const std::string& reason) override;
  void recheck_etcd() override { surroundings_.recheck_etcd(); }
  void object(const protocol::Record& known) override { surroundings_.object(known); }
  void accepted(protocol::Term term, const protocol::Member& primary) override;
  uint64_t random_id() override;
  std::string gateway_name() const override { return surroundings_.name; }

  const Surroundings& surroundings_;
  WorkloadCounters& counters_;
  const std::unique_ptr<net::Loop> loop_;
  peers::Peers peers_;
  protocol::GatewayStream stream_;
  Intake intake_;
  Clients clients_;
  WaitMeter waits_;
  pacing::TimerSlack slack_{100ms};
  Time next_tick_{};
  bool missed_standby_ = false;
  Verdict verdict_;  // valid while a handover is undecided
  std::packaged_task<Result<Bequest>()> wanted_bequest_;
  std::mutex sealed_mutex_;
  std::optional<protocol::Record> sealed_;
  std::jthread thread_;
};

}  // namespace ccr::gateway
