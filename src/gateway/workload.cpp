#include "gateway/workload.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/thread.h"

namespace ccr::gateway {
namespace {

constexpr Duration kStall = 10ms;

}  // namespace

Result<std::unique_ptr<Workload>> Workload::start(const Surroundings& surroundings,
                                                  const net::SocketAddress& address,
                                                  const protocol::Record& record,
                                                  WorkloadCounters& counters) {
  Fd listener = CCR_TRY(net::listen_on(address));
  std::unique_ptr<net::Loop> loop = CCR_TRY(net::Loop::create());
  std::unique_ptr<net::Loop> sockets = CCR_TRY(net::Loop::create());
  std::unique_ptr<Workload> workload(new Workload(surroundings, std::move(loop), std::move(sockets),
                                                  std::move(listener), ccr::random_id(), record, counters));
  workload->thread_ =
      CCR_TRY(start_thread([self = workload.get()](const std::stop_token& stop) { self->run(stop); }));
  return workload;
}

Workload::Workload(const Surroundings& surroundings, std::unique_ptr<net::Loop> loop,
                   std::unique_ptr<net::Loop> sockets, Fd listener, protocol::GatewayId id,
                   const protocol::Record& record, WorkloadCounters& counters)
    : surroundings_(surroundings),
      counters_(counters),
      loop_(std::move(loop)),
      peers_(*loop_, surroundings.security, id, link_handlers(), record.spec.id),
      stream_(*this, peers_, id, record, Clock::now()),
      intake_(*loop_, std::move(sockets), record.spec.port),
      clients_(*loop_, intake_, std::move(listener), surroundings.descriptor_limit, stream_, counters) {}

peers::Peers::Handlers Workload::link_handlers() {
  return {.on_message =
              [this](protocol::PeerId from, protocol::Lane, const protocol::Message& message, size_t) {
                const auto* cadence = std::get_if<protocol::Cadence>(&message);
                if (cadence != nullptr) return intake_.on_cadence(from, *cadence, loop_->woke_at());
                stream_.on_message(from, message, loop_->woke_at());
              },
          .on_lost = [this](protocol::PeerId peer, protocol::Lane lane,
                            protocol::Loss loss) { stream_.on_link_lost(peer, lane, loss); }};
}

void Workload::update(const protocol::Record& record) {
  loop_->mailbox().post([this, record] { stream_.on_record(record, loop_->woke_at()); });
}

void Workload::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), counters_.workload.substr(0, 15).c_str());
  const std::stop_callback wake(stop, [this] { loop_->mailbox().wake(); });
  for (Time deadline = Time::min(); !stop.stop_requested(); deadline = step()) loop_->run_once(deadline);
}

// Returns when the next step is due.
Time Workload::step() {
  clients_.serve(loop_->woke_at());
  const Time now = Clock::now();
  const Time next_tick = stream_.tick(now);

  if (!std::exchange(missed_standby_, stream_.misses_standby()) && missed_standby_) {
    spdlog::warn("{}: cannot reach the standby, so a failover would cut off this gateway's clients",
                 counters_.workload);
  }
  counters_.connected.set(stream_.connected() ? 1 : 0);
  counters_.unreleased_bytes.set(stream_.unreleased_bytes());
  if (now - loop_->woke_at() > kStall) counters_.loop_stalls.add();
  return clients_.has_work() ? Time::min() : next_tick;
}

void Workload::reset(protocol::GatewayId new_id, const std::string& reason) {
  spdlog::warn("{}: resetting all clients: {}", counters_.workload, reason);
  counters_.resets.add();
  clients_.reset_all();
  peers_.change_id(new_id);
}

void Workload::lookup() { ask_etcd(std::bind_front(surroundings_.lookup, stream_.record().spec)); }

void Workload::swap(const protocol::Record& objection, int64_t expected_revision) {
  ask_etcd(std::bind_front(surroundings_.swap, objection, expected_revision));
}

void Workload::ask_etcd(std::function<Result<protocol::Lookup>()> request) {
  const auto answer = [this](Result<protocol::Lookup> found) {
    loop_->mailbox().post([this, found = std::move(found)] { stream_.on_lookup(found, loop_->woke_at()); });
  };
  Result<std::jthread> thread = start_thread([answer, request = std::move(request)] { answer(request()); });
  if (!thread) return answer(tl::unexpected(thread.error()));
  lookup_thread_ = std::move(*thread);  // the one before has answered already
}

void Workload::accepted(protocol::Term term, const protocol::Member& primary) {
  spdlog::info("{}: accepting output of term {} from {}", counters_.workload, term, primary.host);
  counters_.term.set(term);
}

uint64_t Workload::random_id() { return ccr::random_id(); }

}  // namespace ccr::gateway
