#include "gateway/workload.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/thread.h"

namespace ccr::gateway {
namespace {

constexpr Duration kStall = 10ms;
constexpr Duration kDiskPatience = 1s;
constexpr size_t kListedClients = 8;

}  // namespace

Result<std::unique_ptr<Workload>> Workload::start(const Surroundings& surroundings,
                                                  const net::SocketAddress& address,
                                                  const protocol::Record& record,
                                                  WorkloadCounters& counters) {
  std::vector<Fd> listeners = CCR_TRY(open_ports(address, record.spec));
  auto stream = protocol::GatewayStream::Saved::fresh(ccr::random_id(), record);
  if (surroundings.served != nullptr)
    stream.record = surroundings.served->last(record.spec.id).value_or(stream.record);
  std::unique_ptr<Workload> workload = CCR_TRY(create(surroundings, stream, counters));
  workload->stream_.on_listed(record, Clock::now());
  workload->clients_.change_ports(std::move(listeners), record.spec);
  CCR_TRY(workload->start_thread());
  return workload;
}

Result<std::unique_ptr<Workload>> Workload::inherit(const Surroundings& surroundings, Inheritance inheritance,
                                                    Verdict verdict, WorkloadCounters& counters) {
  auto& [estate, sockets] = inheritance;
  const size_t count = estate.client_sockets();
  if (sockets.size() < count) return fail("the sockets do not match the state");
  std::unique_ptr<Workload> workload = CCR_TRY(create(surroundings, estate.stream, counters));
  workload->clients_.set_owned(false);
  workload->verdict_ = std::move(verdict);
  auto socket = std::make_move_iterator(sockets.begin());
  for (const ClientState& client : estate.clients)
    workload->clients_.inherit(client, client.has_socket() ? *socket++ : Fd());
  workload->clients_.listen({socket, std::make_move_iterator(sockets.end())});
  if (surroundings.served != nullptr) workload->share_memories(*surroundings.served);
  CCR_TRY(workload->start_thread());
  return workload;
}

Result<std::unique_ptr<Workload>> Workload::create(const Surroundings& surroundings,
                                                   const protocol::GatewayStream::Saved& stream,
                                                   WorkloadCounters& counters) {
  std::unique_ptr<net::Loop> loop = CCR_TRY(net::Loop::create());
  std::unique_ptr<net::Loop> sockets = CCR_TRY(net::Loop::create());
  return std::unique_ptr<Workload>(
      new Workload(surroundings, std::move(loop), std::move(sockets), stream, counters));
}

// Its predecessor may have run without that folder, so either may know of a record that the other lacks.
void Workload::share_memories(ServedRecords& served) {
  const protocol::Record& inherited = stream_.record();
  if (inherited.version != 0) served.note(inherited);
  served.await_saved(inherited.spec.id, kDiskPatience);
  if (const std::optional<protocol::Record> kept = served.last(inherited.spec.id);
      kept && rank_of(*kept) > rank_of(inherited))
    loop_->mailbox().post([this, kept] { on_roster(0, protocol::Roster{*kept}); });
}

Result<> Workload::start_thread() {
  thread_ = CCR_TRY(ccr::start_thread([this](const std::stop_token& stop) { run(stop); }));
  counters_.dials.set(1);
  return {};
}

Workload::Workload(const Surroundings& surroundings, std::unique_ptr<net::Loop> loop,
                   std::unique_ptr<net::Loop> sockets, const protocol::GatewayStream::Saved& stream,
                   WorkloadCounters& counters)
    : surroundings_(surroundings),
      counters_(counters),
      loop_(std::move(loop)),
      peers_(*loop_, surroundings.security, stream.id, link_handlers(), surroundings.prober,
             stream.record.spec.id),
      stream_(*this, peers_, stream, Clock::now()),
      intake_(*loop_, std::move(sockets), stream.record.spec.port),
      clients_(*loop_, intake_,
               {surroundings.descriptor_limit, surroundings.silence_limit, surroundings.proxies}, stream_,
               counters) {
  peers_.use(surroundings.beats);
}

peers::Peers::Handlers Workload::link_handlers() {
  return {.on_message =
              [this](protocol::PeerId from, protocol::Lane, const protocol::Message& message, size_t) {
                const auto* cadence = std::get_if<protocol::Cadence>(&message);
                if (cadence != nullptr) return intake_.on_cadence(from, *cadence, loop_->woke_at());
                if (std::holds_alternative<protocol::Roster>(message)) return on_roster(from, message);
                if (const auto* output = std::get_if<protocol::Output>(&message))
                  clients_.keep(output->events);
                stream_.on_message(from, message, loop_->woke_at());
              },
          .on_lost = [this](protocol::PeerId peer, protocol::Lane lane,
                            protocol::Loss loss) { stream_.on_link_lost(peer, lane, loss); }};
}

// A forced recovery is on the disk before its first reply, unless the disk has stalled. No failover waits.
void Workload::on_roster(protocol::PeerId from, const protocol::Message& roster) {
  const auto before = rank_of(stream_.record());
  const std::vector<PortMapping> ports = stream_.record().spec.mappings();
  stream_.on_message(from, roster, loop_->woke_at());
  const protocol::Record& record = stream_.record();
  if (record.version == 0) return;
  if (rank_of(record) != before) {
    const std::lock_guard lock(sealed_mutex_);
    sealed_ = record;
  }
  if (record.spec.mappings() != ports) surroundings_.on_other_ports();
  if (surroundings_.served == nullptr) return;
  surroundings_.served->note(record);
  if (generation_of(record) != before.first) surroundings_.served->await_saved(record.spec.id, kDiskPatience);
}

void Workload::update(const protocol::Record& record) {
  loop_->mailbox().post([this, record] { stream_.on_listed(record, loop_->woke_at()); });
}

std::optional<protocol::Record> Workload::take_sealed() {
  const std::lock_guard lock(sealed_mutex_);
  return std::exchange(sealed_, std::nullopt);
}

void Workload::listen(std::vector<Fd> listeners) {
  loop_->mailbox().post(
      [this, listeners = std::move(listeners)]() mutable { clients_.listen(std::move(listeners)); });
}

void Workload::change_ports(std::vector<Fd> added, const protocol::Spec& spec) {
  loop_->mailbox().post(
      [this, added = std::move(added), spec]() mutable { clients_.change_ports(std::move(added), spec); });
}

template <typename Question>
auto Workload::ask(Question question) {
  std::packaged_task<decltype(question())()> task(std::move(question));
  auto answer = task.get_future();
  loop_->mailbox().post(std::move(task));
  return answer;
}

std::future<directory::ClientsLeft> Workload::list_clients() {
  return ask([this] {
    return directory::ClientsLeft{counters_.workload, clients_.count(), clients_.addresses(kListedClients)};
  });
}

std::future<std::vector<Blob>> Workload::list_unsent_output() {
  return ask([this] { return clients_.unsent_output(); });
}

std::future<Result<Bequest>> Workload::pause(Verdict verdict, std::shared_ptr<EstateFile> file) {
  std::packaged_task<Result<Bequest>()> bequest([this, file = std::move(file)] { return bequeath(*file); });
  std::future<Result<Bequest>> answer = bequest.get_future();
  loop_->mailbox().post([this, verdict = std::move(verdict), bequest = std::move(bequest)]() mutable {
    verdict_ = std::move(verdict);
    wanted_bequest_ = std::move(bequest);
  });
  return answer;
}

Result<Bequest> Workload::bequeath(EstateFile& file) {
  Estate estate{stream_.save(), {}};
  Bequest bequest;
  clients_.bequeath(estate.clients, bequest.sockets);
  bequest.estate = CCR_TRY(file.finish(estate));
  return bequest;
}

// Between two turns of the loop, when no output is left in the links' messages.
bool Workload::await_verdict() {
  if (wanted_bequest_.valid()) std::exchange(wanted_bequest_, {})();
  const bool owned = std::exchange(verdict_, {}).get();
  clients_.set_owned(owned);
  return owned;
}

void Workload::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), counters_.workload.substr(0, 15).c_str());
  const std::stop_callback wake(stop, [this] { loop_->mailbox().wake(); });
  const auto turn = [&](net::Polling polling) -> std::optional<net::Pollers::Next> {
    intake_.set_polling(polling != net::Polling::kNo);
    const Time due = step();
    if (verdict_.valid() || stop.stop_requested()) return std::nullopt;
    return {{due, intake_.affords_polling() ? net::Polling::kYes : net::Polling::kNo}};
  };
  while ((!verdict_.valid() || await_verdict()) && !stop.stop_requested())
    surroundings_.pollers->run(*loop_, turn);
}

// Returns when the next step is due.
Time Workload::step() {
  if (clients_.has_replies()) intake_.on_replies();
  clients_.serve(loop_->woke_at());
  const Time now = Clock::now();
  const Time earliest = slack_.on_wake(next_tick_, loop_->woke_at(), surroundings_.pollers->has_crowd());
  next_tick_ = std::max(stream_.tick(now), earliest);
  meter_waits(now);

  if (!std::exchange(missed_standby_, stream_.misses_standby()) && missed_standby_) {
    spdlog::warn("{}: cannot reach the standby, so a failover would cut off this gateway's clients",
                 counters_.workload);
  }
  counters_.connected.set(stream_.connected() ? 1 : 0);
  if (stream_.reaches_primary()) counters_.connected_at.store(now, std::memory_order_relaxed);
  counters_.unreleased_bytes.set(stream_.unreleased_bytes());
  if (now - loop_->woke_at() > kStall) counters_.loop_stalls.add();
  return clients_.has_work() ? Time::min() : next_tick_;
}

void Workload::meter_waits(Time now) {
  waits_.on_turn({.released = stream_.input_released(),
                  .read = stream_.input_end(),
                  .unread_since = clients_.unread_since(),
                  .window_full = clients_.awaits_answers()},
                 loop_->woke_at(), now);
  // With fixed epochs, long waits are no queue, and input that is read late misses an epoch.
  if (stream_.record().spec.fixed_epoch_ns == 0) intake_.set_oldest_unanswered(waits_.oldest_read());
  counters_.waiting_since.store(waits_.oldest().value_or(Time::max()), std::memory_order_relaxed);
  std::optional<protocol::Waits> report = waits_.take_report(now);
  if (!report) return;
  counters_.reply_p99_us.set(report->p99_us);
  report->gateway = surroundings_.name;
  if (stream_.connected()) peers_.send(stream_.record().primary.id, protocol::Lane::kGateway, *report);
}

void Workload::reset(protocol::GatewayId new_id, const std::string& reason) {
  spdlog::warn("{}: resetting all clients: {}", counters_.workload, reason);
  counters_.resets.add();
  clients_.reset_all();
  waits_.start_over();
  peers_.change_id(new_id);
}

void Workload::accepted(protocol::Term term, const protocol::Member& primary) {
  spdlog::info("{}: accepting output of term {} from {}", counters_.workload, term, primary.host);
  counters_.term.set(term);
  waits_.hurry_report();
}

uint64_t Workload::random_id() { return ccr::random_id(); }

}  // namespace ccr::gateway
