// A successor must hear of each client that has left in an outage, before any later input (R7). No answer
// opens a ration then, so sockets are read ahead, and all that a client sent before its end goes with that.
#include "gateway/clients.h"

namespace ccr::gateway {
namespace {

// In a failover clients keep their turns. That is no outage, if a standby takes over within 2 s.
constexpr Duration kOutageAfter = 300ms;
constexpr Duration kOutageDespiteStandby = 800ms;  // the silence may have begun 700 ms earlier
constexpr Duration kTimeToAnswer = 100ms;          // for the standby
constexpr Duration kLookInterval = 10ms;
constexpr uint64_t kMostHeldOfOne = 8 * kMiB;  // Linux's send buffer grows to 4
constexpr uint64_t kMostHeldOfAll = 24 * kMiB;
constexpr uint64_t kMostUnreleased = 28 * kMiB;  // a primary takes 32

}  // namespace

void Clients::look_for_ends(Time now) {
  if (stream_.connected()) return void(next_look_for_ends_ = awaits_standby_until_ = Time::max());
  next_look_for_ends_ = std::min(next_look_for_ends_, now + kOutageAfter);
  awaits_standby_until_ = std::min(awaits_standby_until_, now + kOutageDespiteStandby);
  if (stream_.hears_standby() && now < awaits_standby_until_)
    next_look_for_ends_ = std::max(next_look_for_ends_, now + kTimeToAnswer);
  if (now < next_look_for_ends_) return;
  awaits_standby_until_ = now;
  next_look_for_ends_ = now + kLookInterval;
  uint64_t held = 0;
  for (const auto& [id, client] : clients_) held += client.connection.held_bytes();
  for (auto next = clients_.begin(); next != clients_.end();) {
    Client& client = (next++)->second;
    const protocol::Connection& connection = client.connection;
    if (!client.readable || connection.has_input_ended() || connection.has_guest_closed()) continue;
    const uint64_t own = connection.held_bytes();
    const uint64_t passable = kMostUnreleased - std::min(kMostUnreleased, stream_.unreleased_bytes());
    const uint64_t spare = kMostHeldOfAll - std::min(kMostHeldOfAll, held);
    const uint64_t most =
        std::min(passable, client.hung_up ? passable : std::min(kMostHeldOfOne, own + spare));
    if (own >= most) continue;
    const bool has_ended = read_ahead(client, most - own);
    held += connection.held_bytes() - own;
    if (!has_ended) continue;
    held -= connection.held_bytes();
    client.connection.pass_all_held_input();
    client.connection.end_input();
    remove_if_ended(client);
  }
}

// Returns whether it came to the end of the input.
bool Clients::read_ahead(Client& client, uint64_t most) {
  if (group_.is_paced()) most = std::min(most, client.connection.state().input_credit);
  Bytes input;
  bool has_ended = false;
  while (input.size() < most && client.readable && !has_ended) {
    const size_t room = std::min<uint64_t>(most - input.size(), read_buffer_.size());
    const ssize_t count = ::recv(client.socket.get(), read_buffer_.data(), room, 0);
    if (count > 0) {
      append(input, ByteView(read_buffer_).first(count));
    } else if (count < 0 && errno == EAGAIN) {
      client.readable = false;
    } else {
      if (count < 0) fail_output(client, ECONNRESET);
      has_ended = true;
    }
  }
  if (input.empty()) return has_ended;
  counters_.input_bytes.add(input.size());
  client.connection.hold(input);
  line_up_to_read(client);
  return has_ended;
}

}  // namespace ccr::gateway
