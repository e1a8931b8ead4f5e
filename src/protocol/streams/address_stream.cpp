// The turns of an address's clients: what their sockets have taken and brought, and their ends.
#include "protocol/streams/address_stream.h"

#include <algorithm>

#include "base/hash.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kLookForDeadInterval = 3s;

// A successor does not know what input costs, so it mixes the backlogs in turns that grow.
constexpr Duration kMixFor = 2s;
constexpr size_t kTurnStep = 32;
constexpr size_t kNoBacklog = 256;

}  // namespace

GatewayId address_stream_of(const Record& record) {
  return checksum(as_bytes("address"), generation_of(record) ^ record.spec.address_id) >> 1 |
         1;  // neither 0 nor an orphan's
}

AddressStream::AddressStream(AddressEnvironment& environment, const Record& record, const Stream& inherited)
    : environment_(environment),
      record_(record),
      input_(inherited.consumed),
      input_released_(inherited.consumed),
      output_end_(inherited.output.begin()),
      inherited_bytes_(inherited.output.size()) {}

void AddressStream::use(tcp::Service& service) {
  service_ = &service;
  service.set_unconfirmed_bytes(inherited_bytes_);
  service.set_ports(record_.spec.ports());
  for (tcp::Connection* socket : service.inherited()) inherit(*socket);
}

AddressStream::Client& AddressStream::add(tcp::Connection& socket, Connection::State state) {
  Connection connection(group_, socket.id(), std::move(state), now_);
  return clients_.try_emplace(socket.id(), std::move(connection), socket).first->second;
}

AddressStream::Client* AddressStream::find(ConnectionId id) {
  const auto found = clients_.find(id);
  return found == clients_.end() ? nullptr : &found->second;
}

void AddressStream::line_up(Client& client) {
  if (!std::exchange(client.is_in_line, true)) line_.push_back(client.connection.id());
}

void AddressStream::on_opened(tcp::Connection& socket) {
  if (!probing_.first_heard) probing_.first_heard = now_;
  if (!is_outbound(socket.id())) add(socket);
  on_ready(socket);
}

void AddressStream::on_ready(tcp::Connection& socket) {
  if (Client* client = find(socket.id())) line_up(*client);
}

Time AddressStream::serve(Time now) {
  now_ = now;
  if (std::exchange(ports_version_, record_.version) != record_.version)
    service_->set_ports(record_.spec.ports());
  if (!began_) {
    if (may_listen()) serve_line();
    return has_work() ? now : Time::max();
  }
  if (group_.follow_answers(now)) {
    for (const ConnectionId id : awaiting_answer_) {
      if (Client* client = find(id)) {
        client->awaits_answer = false;
        line_up(*client);
      }
    }
    awaiting_answer_.clear();
  }
  serve_line();
  if (now >= next_sweep_) sweep();
  if (stage_ == Stage::kProbing) probe();
  if (stage_ != Stage::kProbing && stage_ != Stage::kServing) tell_ends();
  if (has_work()) return now;
  if (stage_ != Stage::kServing) return now + kRetryInterval;
  if (clients_.empty()) return Time::max();
  return total_unsent_ > 0 || !line_.empty() ? next_sweep_ : std::max(next_sweep_, next_look_for_dead_);
}

void AddressStream::serve_line() {
  being_served_.swap(line_);
  auto next = being_served_.begin();
  for (; next != being_served_.end() && has_room(); ++next) {
    if (Client* client = find(*next)) serve(*client);
  }
  line_.insert(line_.begin(), next, being_served_.end());
  being_served_.clear();
}

void AddressStream::serve(Client& client) {
  client.is_in_line = false;
  if (stage_ != Stage::kServing && !goes_first(client)) return;
  Connection& connection = client.connection;
  tcp::Connection& socket = client.socket;
  if (!began_) {  // credit and endings are known only once the inherited output has been delivered
    if (client.is_announced && !group_.is_paced()) read(client);
    return;
  }
  if (!socket.was_open()) {
    if (!is_over(socket.phase())) return;
    connection.fail_dial(socket.error());
    return remove(client);
  }
  if (!client.is_announced && has_lost_its_port(socket)) {
    socket.abort(ECONNRESET);
    return close(socket);
  }
  if (!std::exchange(client.is_announced, true)) announce(client);
  follow_output(client);
  if (is_too_slow(client))
    return disconnect(client, fmt::format("which left {} bytes unread", client.unsent));
  read(client);
  if (connection.holds_input() || !socket.is_at_end()) return;
  connection.end_input();
  if (!is_over(socket.phase())) return;
  if (const int error = socket.error(); error == ENOBUFS || error == EBADMSG) {
    environment_.warn(
        fmt::format("disconnected a client at {}, {}", socket.tuple().peer.text(socket.tuple().peer_port),
                    error == ENOBUFS ? "which held the most output when the hosts had no room for more"
                                     : "whose output has changed in memory"));
  }
  remove(client);
}

// The guest would take it for a client of its first port.
bool AddressStream::has_lost_its_port(const tcp::Connection& socket) const {
  return !is_outbound(socket.id()) && std::ranges::count(record_.spec.ports(), socket.tuple().own_port) == 0;
}

void AddressStream::announce(Client& client) {
  const tcp::Tuple& tuple = client.socket.tuple();
  const std::string peer = tuple.peer.text(tuple.peer_port);
  if (is_outbound(client.connection.id())) return client.connection.on_dialled(peer);
  Bytes data;
  Arrival{peer, record_.spec.mapping_of(tuple.own_port)}.write(data);
  push({EventKind::kOpen, client.connection.id(), data});
}

void AddressStream::follow_output(Client& client) {
  Connection& connection = client.connection;
  const tcp::Connection& socket = client.socket;
  if (socket.taken() > client.taken || connection.owes_credit())
    connection.on_taken(socket.taken() - std::exchange(client.taken, socket.taken()), now_);
  const uint64_t unsent = is_over(socket.phase()) ? 0 : socket.unsent();
  total_unsent_ += unsent - std::exchange(client.unsent, unsent);
  if (socket.phase() == tcp::Phase::kReset)
    connection.fail_output(socket.has_input_ended() ? EPIPE : ECONNRESET);
  if (unsent == 0 && connection.guest() == Connection::Guest::kShut) connection.end_output();
}

// Its time runs only while its socket is full. A successor's takes nothing until the peer has answered.
bool AddressStream::is_too_slow(Client& client) {
  if (client.unsent > group_.buffer_limit() && !client.socket.waits_for_peer())
    client.connection.on_all_taken(now_);
  return client.connection.is_too_slow(client.unsent, now_);
}

size_t AddressStream::next_turn(Client& client) {
  const bool mixes = has_inherited_clients_ && now_ - began_.value_or(now_) < kMixFor;
  if (!mixes || (client.turn == 0 && client.socket.count_readable() <= kNoBacklog)) return kMaxEventData;
  return client.turn += kTurnStep;
}

// One that has had a turn goes round once more, and so waits behind those that have had none.
void AddressStream::read(Client& client) {
  Connection& connection = client.connection;
  tcp::Connection& socket = client.socket;
  size_t passed = 0;
  if (connection.holds_input()) {
    passed = connection.pass_held_input(client.unsent, now_);
  } else if (socket.may_read() && connection.input_room() > 0) {
    const ByteView input = socket.read(std::min(connection.input_room(), next_turn(client)));
    if (socket.take_wait_for_window()) connection.excuse_burst();
    if (!input.empty()) passed = connection.on_input(input, !socket.may_read(), client.unsent, now_);
    follow_output(client);  // the read may have found a reset
  }
  if (passed > 0 && stage_ != Stage::kServing) telling_.input_end = input_end();
  if (connection.holds_input() ? passed > 0 : socket.may_read() && passed > 0) {
    line_up(client);
  } else if (connection.holds_input() && !std::exchange(client.awaits_answer, true)) {
    awaiting_answer_.push_back(connection.id());
  }
}

// Nothing tells of a client that has stopped reading, or whose machine is gone.
void AddressStream::sweep() {
  next_sweep_ = now_ + Connection::kStalledAfter;
  const bool looks_for_dead = now_ >= next_look_for_dead_;
  if (looks_for_dead) next_look_for_dead_ = now_ + kLookForDeadInterval;
  for (auto next = clients_.begin(); next != clients_.end();) {
    Client& client = (next++)->second;
    if (!client.is_announced) continue;
    follow_output(client);
    if (is_too_slow(client)) {
      disconnect(client, fmt::format("which left {} bytes unread", client.unsent));
    } else if (looks_for_dead && environment_.is_dead(client.socket)) {
      disconnect(client, "whose machine has stopped answering");
    } else if (client.connection.holds_input()) {
      line_up(client);
    }
  }
}

// A reset, so that the client cannot take what it got for all that there was.
void AddressStream::disconnect(Client& client, std::string_view reason) {
  const tcp::Tuple& tuple = client.socket.tuple();
  environment_.warn(fmt::format("disconnected a client at {}, {}", tuple.peer.text(tuple.peer_port), reason));
  client.socket.abort(ECONNRESET);
  client.connection.disconnect();
  ++disconnected_;
  remove(client);
}

void AddressStream::reset_all() {
  for (auto& [id, client] : clients_) client.socket.abort(ECONNRESET);
  service_->take_changes(UINT64_MAX, now_);
  service_->release(UINT64_MAX, now_);
}

// Its record stays until the guest knows.
void AddressStream::remove(Client& client) {
  client.connection.on_removed();
  total_unsent_ -= client.unsent;
  clients_.erase(client.connection.id());
}

}  // namespace ccr::protocol
