#include "gateway/clients.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/shortage.h"

namespace ccr::gateway {
namespace {

using protocol::Connection;

constexpr Duration kLinger = 5s;
constexpr std::chrono::seconds kIdleBeforeProbe = 30s;
constexpr Duration kLongestProbeInterval = 15s;
constexpr int kLooksPerSilence = 20;
constexpr int kArrivalsPerTurn = 16;
constexpr uint64_t kWrittenPerTurn = 4 * kMiB;
constexpr size_t kAlwaysWrittenBytes = 4 * kKiB;

bool all_acknowledged(const Fd& socket) { return net::delivery_of(socket.get()).outstanding_bytes == 0; }

ClientState to_estate(ConnectionId id, const Connection::State& state) {
  return {.id = id,
          .input_ended = state.input == Connection::Input::kEnded,
          .output_ended = state.output != Connection::Output::kOpen,
          .guest_closed = state.guest >= Connection::Guest::kClosed,
          .window_bytes = state.window_bytes,
          .held_input = state.held,
          .flow = {state.input_credit, static_cast<uint64_t>(state.output_taken),
                   state.guest == Connection::Guest::kShut, state.output == Connection::Output::kReset}};
}

Connection::State from_estate(const ClientState& client) {
  Connection::State state{.input_credit = client.flow.input_credit,
                          .output_taken = static_cast<int64_t>(client.flow.output_taken),
                          .window_bytes = client.window_bytes,
                          .held = Blob::copy_of(client.held_input.view())};
  if (client.flow.guest_shut) state.guest = Connection::Guest::kShut;
  if (client.guest_closed) state.guest = Connection::Guest::kClosed;
  if (client.input_ended) state.input = Connection::Input::kEnded;
  if (client.output_ended) state.output = Connection::Output::kEnded;
  if (client.flow.was_reset) state.output = Connection::Output::kReset;
  return state;
}

}  // namespace

Clients::Clients(net::Loop& loop, Intake& intake, const ClientLimits& limits, protocol::GatewayStream& stream,
                 WorkloadCounters& counters)
    : loop_(loop),
      intake_(intake),
      limits_(limits),
      stream_(stream),
      counters_(counters),
      spec_(stream.record().spec),
      listeners_(loop, std::bind_front(&Clients::admit, this)),
      proxied_(loop, limits.proxies, counters, std::bind_front(&Clients::open, this)) {}

Clients::~Clients() {
  if (!owned_) return;
  listeners_.close();
  reset_all();
}

void Clients::listen(std::vector<Fd> listeners) {
  listeners_.take_arrivals(SOMAXCONN);  // closing would reset those that wait
  listeners_.close();
  stream_.set_draining(listeners.empty());
  for (Fd& listener : listeners) listeners_.add(std::move(listener));
}

void Clients::change_ports(std::vector<Fd> added, const protocol::Spec& spec) {
  listeners_.take_arrivals(SOMAXCONN);
  spec_ = spec;
  listeners_.keep_only(spec);
  for (Fd& listener : added) listeners_.add(std::move(listener));
}

std::vector<std::string> Clients::addresses(size_t most) const {
  std::vector<std::string> peers;
  for (const auto& [id, client] : clients_ | std::views::take(most)) peers.push_back(client.peer);
  return peers;
}

std::vector<Blob> Clients::unsent_output() {
  std::vector<Blob> chunks;
  for (auto& [id, client] : clients_)
    std::ranges::move(client.backlog.contents(), std::back_inserter(chunks));
  return chunks;
}

void Clients::bequeath(std::vector<ClientState>& states, std::vector<int>& sockets) {
  for (auto& [id, client] : clients_) {
    states.push_back(to_estate(id, client.connection.state()));
    states.back().peer = client.peer;
    states.back().unsent_output = client.backlog.contents();
    states.back().dial = client.dial;
    if (states.back().has_socket()) sockets.push_back(client.socket.get());
  }
  for (const auto& [socket, waiting] : proxied_.waiting()) {
    states.emplace_back().peer = waiting.proxy;
    states.back().dial = Dial::kAwaitingHeader;
    sockets.push_back(socket);
  }
  listeners_.list_sockets(sockets);
}

// The new watch reports whatever the socket is ready for.
void Clients::inherit(const ClientState& state, Fd socket) {
  if (state.dial == Dial::kAwaitingHeader) return proxied_.add(std::move(socket), state.peer);
  Client& client = add(state.id, state.peer, from_estate(state));
  if (socket) attach(client, std::move(socket));
  client.dial = state.dial;
  client.socket_full = state.dial != Dial::kDone;
  if (is_outbound(state.id) && state.dial == Dial::kDone) await_release_of_open(client);
  for (const Blob& chunk : state.unsent_output) client.backlog.push_shared(chunk);
  total_backlog_ += client.backlog.size();
  line_up_to_write(client);
  if (client.connection.holds_input()) line_up_to_read(client);
}

// No workload takes more of the reserve than it leaves.
bool Clients::may_take(int descriptor) const {
  const int64_t left = int64_t{limits_.descriptor} + limits_.descriptor / 6 - descriptor;
  return descriptor < limits_.descriptor || std::cmp_less(count(), left);
}

void Clients::admit(Fd socket, const net::SocketAddress& peer) {
  tune(socket);
  if (!may_take(socket.get())) {
    counters_.refused.add();
    return note_shortage(Resource::kDescriptors, "refused a client of " + counters_.workload);
  }
  const net::Address address = peer.numeric();
  if (proxied_.is_proxy(address)) return proxied_.add(std::move(socket), address.text());
  open(std::move(socket), address.text());
}

// Its port may have closed while its PROXY header was on the way.
void Clients::open(Fd socket, const std::string& address) {
  const PortMapping mapping = spec_.mapping_of(net::local_address(socket.get()).port);
  if (mapping.port == 0) return net::reset_now(socket.get());
  counters_.accepted.add();
  attach(add(stream_.open({address, mapping}), address), std::move(socket));
}

void Clients::tune(const Fd& socket) {
  net::reset_on_close(socket.get());
  net::probe_when_idle(socket.get(), kIdleBeforeProbe);
  net::probe_at_least_every(socket.get(), kLongestProbeInterval);
}

Clients::Client& Clients::add(ConnectionId id, std::string peer, Connection::State state) {
  Client& client =
      clients_.try_emplace(id, Connection(group_, id, std::move(state), Clock::now())).first->second;
  client.peer = std::move(peer);
  return client;
}

void Clients::attach(Client& client, Fd socket) {
  client.socket = std::move(socket);
  client.watch = intake_.watch(client.socket.get(), EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                               [this, &client](uint32_t events) { on_ready(client, events); });
  const Duration spread = limits_.silence / 2 * (client.connection.id() % 1024) / 1024;
  client.silence_check = loop_.at(Clock::now() + spread, [this, &client] { check_silence(client); });
}

// Keepalive stops while output is under way. TCP_USER_TIMEOUT would cover that, but would also end a client
// that is alive and only does not read for a minute.
void Clients::check_silence(Client& client) {
  const net::Silence silence =
      client.dial == Dial::kDone ? net::silence_of(client.socket.get()) : net::Silence();
  if (silence.is_asked && silence.length >= limits_.silence)
    return disconnect(client, fmt::format("whose machine has not answered for {}s", silence.length / 1s));
  const Duration wait = std::max(limits_.silence - silence.length, limits_.silence / kLooksPerSilence);
  client.silence_check = loop_.at(loop_.woke_at() + wait, [this, &client] { check_silence(client); });
}

void Clients::on_ready(Client& client, uint32_t events) {
  const bool failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  client.hung_up |= failed || (events & EPOLLRDHUP) != 0;
  client.sent_urgent |= (events & EPOLLPRI) != 0;
  if (client.dial != Dial::kDone) return line_up_to_write(client);
  client.readable |= client.hung_up || (events & EPOLLIN) != 0;
  if (client.readable && !client.connection.holds_input()) line_up_to_read(client);
  if (client.socket_full && (failed || (events & EPOLLOUT) != 0)) {
    client.socket_full = false;
    line_up_to_write(client);
  }
  if (failed && client.connection.has_input_ended()) line_up_to_write(client);  // which may remove it
}

void Clients::deliver(const Event& event) {
  if (event.kind == EventKind::kConnect) return dial(event.connection, as_text(event.data));
  const auto found = clients_.find(event.connection);
  if (found == clients_.end() || found->second.connection.has_guest_closed()) return;
  Client& client = found->second;
  client.connection.on_output(event);
  if (event.kind != EventKind::kCredit) line_up_to_write(client);
  if (event.kind == EventKind::kData) {
    if (!client.connection.has_output_ended()) replies_.add(client.replies, event.data);
  } else if (client.readable && !client.connection.holds_input()) {
    line_up_to_read(client);
  }
}

void Clients::reset_all() {
  for (const auto& [id, client] : clients_) net::reset_now(client.socket.get());
  clients_.clear();
  for (Line* line : {&line_to_read_, &line_to_write_, &awaiting_answer_}) line->clear();
  unreleased_opens_.clear();
  group_.forget_turns();
  total_backlog_ = 0;
}

void Clients::line_up_to_read(Client& client) {
  client.unread_since = std::min(client.unread_since, loop_.woke_at());
  if (!client.connection.has_input_ended() && !std::exchange(client.in_line_to_read, true))
    line_to_read_.push_back(&client);
}

void Clients::line_up_to_write(Client& client) {
  if (!std::exchange(client.in_line_to_write, true)) line_to_write_.push_back(&client);
}

void Clients::serve(Time now) {
  follow_answers(now);
  serve_writers(now);
  police_total();

  // Before those who are in line, since they may take all the room each time.
  if (listeners_.are_paused() && stream_.has_room()) listeners_.take_arrivals(kArrivalsPerTurn);
  being_served_.swap(line_to_read_);
  auto next = being_served_.begin();
  while (next != being_served_.end() && stream_.has_room()) read_from(**next++, now);
  line_to_read_.insert(line_to_read_.begin(), next, being_served_.end());
  being_served_.clear();
  look_for_ends(now);

  listeners_.set_paused(!stream_.has_room());
  counters_.connections.set(clients_.size());
  counters_.unsent_bytes.set(total_backlog_);
}

bool Clients::has_work() const {
  return !line_to_write_.empty() || (!line_to_read_.empty() && stream_.has_room());
}

std::optional<Time> Clients::unread_since() const {
  Time since = Time::max();
  for (const Line* line : {&line_to_read_, &awaiting_answer_}) {
    for (const Client* client : *line) {
      if (client->unread_answers() < pacing::Turns::kBehindBytes)
        since = std::min(since, client->unread_since);
    }
  }
  return since == Time::max() ? std::nullopt : std::optional(since);
}

void Clients::follow_answers(Time now) {
  if (!group_.follow_answers(now)) return;
  for (Client* client : awaiting_answer_) {
    client->awaits_answer = false;
    line_up_to_read(*client);
  }
  awaiting_answer_.clear();
  follow_released_opens();
}

void Clients::read_from(Client& client, Time now) {
  client.in_line_to_read = false;
  const Time unread_since = std::exchange(client.unread_since, Time::max());
  size_t passed = 0;
  if (client.connection.holds_input()) {
    passed = client.connection.pass_held_input(client.backlog.size(), now);
  } else if (client.readable) {
    const size_t room = client.connection.input_room();
    if (room == 0 && !client.connection.has_output_ended() && client.hung_up &&
        net::is_over(client.socket.get()))
      fail_output(client, ECONNRESET);
    if (room == 0) return;  // the next credit puts it in line again
    const ssize_t count = ::recv(client.socket.get(), read_buffer_.data(), room, 0);
    if (count < 0 && errno == EAGAIN) return void(client.readable = false);
    if (count <= 0) {
      if (count < 0 && errno != ECONNRESET && errno != EPIPE)
        spdlog::warn("{}: lost client {}: {}", counters_.workload, client.peer,
                     std::generic_category().message(errno));
      if (count < 0) fail_output(client, ECONNRESET);
      client.connection.end_input();
      return remove_if_ended(client);
    }
    // Linux would reset it at once. This first gives it time to read its replies.
    if (group_.is_paced() && client.connection.has_guest_closed()) {
      client.unheard_since = std::min(client.unheard_since, now);
      if (now - client.unheard_since >= kLinger)
        return disconnect(client, "which went on writing after the guest's close");
    }
    const ByteView input = ByteView(read_buffer_).first(count);
    counters_.input_bytes.add(input.size());
    // A short read emptied the socket, so the next byte brings a new event.
    const bool is_whole = input.size() < room;
    client.readable = !is_whole || client.hung_up || client.sent_urgent;
    passed = client.connection.on_input(input, is_whole, client.backlog.size(), now);
  }
  if (client.readable || client.connection.holds_input()) client.unread_since = unread_since;
  // One that has had a turn goes round once more, and so waits behind those that have had none.
  if (client.connection.holds_input() ? passed > 0 : client.readable) {
    line_up_to_read(client);
  } else if (client.connection.holds_input() && !std::exchange(client.awaits_answer, true)) {
    awaiting_answer_.push_back(&client);
  }
}

// Once a turn has written enough, those with much to take stay in line, ahead of those that it has served.
void Clients::serve_writers(Time now) {
  being_served_.swap(line_to_write_);
  written_in_turn_ = 0;
  auto put_off = being_served_.begin();
  for (Client* client : being_served_) {
    if (written_in_turn_ < kWrittenPerTurn ||
        client->backlog.size() + replies_.size(client->replies) <= kAlwaysWrittenBytes) {
      write_to(*client, now);
    } else {
      put_off_writing(*client, now);
      *put_off++ = client;
    }
  }
  line_to_write_.insert(line_to_write_.begin(), being_served_.begin(), put_off);
  being_served_.clear();
  replies_.clear();
}

void Clients::put_off_writing(Client& client, Time now) {
  const size_t backlog_before = client.backlog.size();
  if (backlog_before == 0) client.connection.on_all_taken(now);
  replies_.move_to(client.replies, client.backlog);
  total_backlog_ += client.backlog.size() - backlog_before;
}

void Clients::write_to(Client& client, Time now) {
  client.in_line_to_write = false;
  send_output(client, now);
  if (client.connection.guest() == Connection::Guest::kReset) {
    net::reset_now(client.socket.get());
    return remove(client);
  }
  if (client.dial != Dial::kDone) return advance_dial(client);
  if (client.connection.holds_input() && client.connection.has_guest_closed()) line_up_to_read(client);
  if (!client.backlog.empty()) return police_backlog(client, now);
  if (client.connection.guest() != Connection::Guest::kOpen && !client.connection.has_output_ended())
    end_output(client);
  if (client.connection.has_guest_closed()) linger(client, now);
  remove_if_ended(client);
}

// Replies go from the link's buffer to the socket. Only what that does not take is copied.
void Clients::send_output(Client& client, Time now) {
  const size_t backlog_before = client.backlog.size();
  if (backlog_before == 0) client.connection.on_all_taken(now);
  if (client.unread_answers() >= pacing::Turns::kBehindBytes)
    client.unread_since = std::max(client.unread_since, now);
  client.socket_full |= client.silent_until > stream_.input_released();
  Result<Sent> sent = Sent{.socket_full = client.socket_full};
  if (!client.socket_full && backlog_before > 0) {
    sent = client.backlog.send_to(client.socket.get());
  } else if (!client.socket_full) {
    sent = replies_.send(client.replies, client.socket.get());
  }
  replies_.move_to(client.replies, client.backlog);
  total_backlog_ += client.backlog.size() - backlog_before;
  if (!sent) return fail_output(client, sent.error().code);
  client.socket_full = sent->socket_full;
  if (!client.socket_full && !client.backlog.empty()) line_up_to_write(client);
  if (sent->bytes == 0) return;
  client.connection.on_taken(sent->bytes, now);
  counters_.output_bytes.add(sent->bytes);
  written_in_turn_ += sent->bytes;
  if (backlog_before > 0 && client.connection.holds_input()) line_up_to_read(client);
}

// The kernel announces room only once a third of its buffer is free, so a client that is behind gets looks.
void Clients::police_backlog(Client& client, Time now) {
  if (client.backlog.size() <= group_.buffer_limit() && client.backlog.size() < pacing::Turns::kBehindBytes)
    return;
  if (client.connection.is_stalled(client.backlog.size(), now)) {
    client.socket_full = false;
    send_output(client, now);
    if (client.backlog.empty()) line_up_to_write(client);
  }
  if (client.connection.is_too_slow(client.backlog.size(), now)) return evict(client);
  const Time next_look =
      now + Connection::kStalledAfter - (now - client.connection.progressed()) % Connection::kStalledAfter;
  client.timer = loop_.at(next_look, [this, &client] {
    client.socket_full = false;
    line_up_to_write(client);
    if (client.connection.holds_input()) line_up_to_read(client);
  });
}

// One whose socket has room only awaits its turn, as after a multicast, and is not behind.
void Clients::police_total() {
  if (!group_.is_overdrawn(total_backlog_)) return;
  std::vector<std::pair<size_t, Client*>> behind;
  uint64_t refused = 0;
  for (auto& [id, client] : clients_) {
    if (!client.socket_full) continue;
    behind.emplace_back(client.backlog.size(), &client);
    refused += client.backlog.size();
  }
  std::ranges::sort(behind);
  for (; group_.is_overdrawn(refused); behind.pop_back()) {
    refused -= behind.back().first;
    evict(*behind.back().second);
  }
}

// Waits for the client to close its side too, but not for long once its machine has all the output.
void Clients::linger(Client& client, Time now) {
  client.timer = loop_.at(now + kLinger, [this, &client] {
    if (all_acknowledged(client.socket)) client.connection.end_input();
    line_up_to_write(client);
  });
}

void Clients::end_output(Client& client) {
  client.connection.end_output();
  total_backlog_ -= std::exchange(client.backlog, {}).size();
  ::shutdown(client.socket.get(), SHUT_WR);
  if (client.connection.holds_input()) line_up_to_read(client);
}

// What a client sent before it left is still read. One that is still there must not see an orderly end.
// Linux gives EPIPE for a reset that followed the client's end of file.
void Clients::fail_output(Client& client, int error) {
  if (!net::is_over(client.socket.get())) net::reset_now(client.socket.get());
  const bool had_ended = client.connection.has_output_ended();
  client.connection.fail_output(error);
  if (!had_ended) end_output(client);
}

// The kernel would give up on output in a closed socket, if the client did not read for some minutes.
void Clients::remove_if_ended(Client& client) {
  if (!client.connection.has_input_ended()) return;
  if (!net::is_over(client.socket.get())) {
    if (!client.connection.has_output_ended() || !all_acknowledged(client.socket)) return;
    net::reset_on_close(client.socket.get(), false);
  }
  remove(client);
}

void Clients::remove(Client& client) {
  client.connection.on_removed();
  total_backlog_ -= client.backlog.size();
  if (client.in_line_to_read) std::erase(line_to_read_, &client);
  if (client.in_line_to_write) std::erase(line_to_write_, &client);
  if (client.awaits_answer) std::erase(awaiting_answer_, &client);
  clients_.erase(client.connection.id());
}

void Clients::evict(Client& client) {
  counters_.slow_disconnects.add();
  disconnect(client, fmt::format("which left {} bytes unread", client.backlog.size()));
}

// A reset, so that the client cannot take what it got for all that there was.
void Clients::disconnect(Client& client, std::string_view reason) {
  spdlog::warn("{}: disconnected a client at {}, {}", counters_.workload, client.peer, reason);
  net::reset_now(client.socket.get());
  client.connection.disconnect();
  remove(client);
}

}  // namespace ccr::gateway
