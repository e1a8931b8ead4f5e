#include "tests/sim/gateway.h"

#include "protocol/record/outdone.h"
#include "tests/sim/cluster.h"

namespace ccr::sim {
namespace {

constexpr size_t kClients = 2;

GatewayStream::Saved first_state(Cluster& cluster, const Machine& machine, GatewayId id) {
  if (cluster.has_folder(machine) && cluster.served_record) return {id, *cluster.served_record};
  return GatewayStream::Saved::fresh(id, cluster.etcd.state().record);
}

}  // namespace

Gateway::Gateway(Cluster& cluster, Machine& machine)
    : Endpoint(cluster.world, machine, cluster.switchboard, cluster.new_id()),
      cluster_(cluster),
      stream_(*this, *this, first_state(cluster, machine, id()), now()) {
  on_record(cluster.etcd.state().record);
  keep_trading();
}

void Gateway::kill() {
  end();
  close_links();
}

Time Gateway::step(Time now) {
  ++cluster_.steps;
  return stream_.tick(now);
}

void Gateway::keep_trading() {
  post(world_.random.between(100us, cluster_.shape.request_gap), [this] {
    if (cluster_.trading && stream_.has_room()) send_request();
    keep_trading();
  });
}

void Gateway::send_request(Request::Effect effect) {
  if (clients_.size() < kClients) clients_[stream_.open()] = {};
  auto& [connection, client] = *std::next(clients_.begin(), world_.random.below(clients_.size()));
  if (client.closing) return;
  stream_.push({EventKind::kData, connection, bytes_of(Request{++client.sent, effect})});
  client.waiting_since.push_back(world_.now());
  client.poisoned |= effect != Request::Effect::kNone;
  client.closing = world_.random.one_in(40);
  if (client.closing) stream_.push({EventKind::kClose, connection, {}});
}

void Gateway::hang_up() {
  for (auto& [connection, client] : clients_) {
    if (!std::exchange(client.closing, true)) stream_.push({EventKind::kClose, connection, {}});
  }
}

void Gateway::send_burst(size_t requests) {
  const ConnectionId connection = stream_.open();
  Client& client = clients_[connection];
  client.waiting_since.assign(requests, world_.now());
  while (client.sent < requests)
    stream_.push({EventKind::kData, connection, bytes_of(Request{++client.sent})});
}

bool Gateway::all_answered() const {
  return std::ranges::all_of(clients_, [](const auto& one) {
    return one.second.answered == one.second.sent && !one.second.closing;
  });
}

void Gateway::on_message(PeerId from, Lane /*lane*/, const Message& message) {
  if (const auto* output = std::get_if<Output>(&message)) {
    output_term_ = output->term;
    repeated_outputs_ += output->offset < output_end_ ? 1 : 0;
    output_end_ = std::max(output_end_, output->offset + output->events.size());
  }
  stream_.on_message(from, message, now());
  if (std::holds_alternative<Roster>(message) && cluster_.has_folder(machine())) remember(stream_.record());
}

void Gateway::remember(const Record& served) {
  std::optional<Record>& kept = cluster_.served_record;
  if (served.version != 0 && must_remember(served, kept ? &*kept : nullptr)) kept = served;
}

// The peer is a client like any other, unless it refuses.
void Gateway::dial(const Event& event) {
  cluster_.observer.on_dial(event.connection, Reader(event.data).fixed<Reply>().step);
  clients_[event.connection].closing = true;
  post(world_.random.between(100us, 20ms), [this, connection = event.connection, dialler = id()] {
    if (dialler != id() || !clients_.contains(connection)) return;
    const bool refuses = world_.random.one_in(8);
    clients_.at(connection).closing = refuses;
    stream_.push({refuses ? EventKind::kClose : EventKind::kOpen, connection, {}});
  });
}

bool Gateway::has_dialled() const {
  return std::ranges::any_of(clients_,
                             [](const auto& one) { return is_outbound(one.first) && !one.second.closing; });
}

void Gateway::deliver(const Event& event) {
  require(output_term_ >= stream_.record().term, "R6: a gateway took output from an old term");
  served_id_ = id();
  if (event.kind == EventKind::kConnect) return dial(event);
  const auto found = clients_.find(event.connection);
  if (found == clients_.end()) return;
  Client& client = found->second;
  if (event.kind == EventKind::kClose || event.kind == EventKind::kBroken) {
    broken_ += event.kind == EventKind::kBroken ? 1 : 0;
    const bool expected = client.poisoned || (event.kind == EventKind::kClose && client.closing &&
                                              client.answered == client.sent);
    require(expected || cluster_.bad_luck > 0, "R10: an innocent connection was closed");
    clients_.erase(found);
    return;
  }
  const auto reply = Reader(event.data).fixed<Reply>();
  cluster_.observer.check_reply(reply.step);
  if (reply.number == 0) return;
  ++client.answered;
  ++answers_;
  last_answer_ = reply.step;
  require(reply.number == client.answered, "R7: a client got reply {} in place of {}", reply.number,
          client.answered);
  cluster_.longest_wait = std::max(cluster_.longest_wait, world_.now() - client.waiting_since.front());
  client.waiting_since.pop_front();
  cluster_.last_reply = world_.now();
}

void Gateway::reset(GatewayId new_id, const std::string& reason) {
  world_.trace("{} resets its clients: {}", machine().name(), reason);
  ++cluster_.resets;
  clients_.clear();
  change_id(new_id);
}

void Gateway::recheck_etcd() {
  if (std::exchange(is_rechecking_, true)) return;
  cluster_.etcd.lookup(*this, [this](const Result<Lookup>& lookup) {
    is_rechecking_ = false;
    if (lookup && lookup->state == Lookup::State::kFound) on_record(lookup->record);
  });
}

void Gateway::accepted(Term term, const Member& primary) {
  world_.trace("{} accepts {} in term {}", machine().name(), primary.host, term);
}

uint64_t Gateway::random_id() { return cluster_.new_id(); }

}  // namespace ccr::sim
