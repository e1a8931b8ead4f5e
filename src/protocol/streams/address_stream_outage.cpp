// After an outage, how an address learns which clients have left, and tells the guest that first (R7).
#include <algorithm>
#include <ranges>

#include "protocol/streams/address_stream.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kLongestResendTimer = 125s;  // Linux backs off to two minutes, and others to one
constexpr Duration kTimeToSendBacklog = 500ms;  // a window's worth, in rounds that each wait to be parked
constexpr Duration kLongestStandstill = 2s;     // of the input ahead of an end. A server need not read it
constexpr Duration kLongestDrain = 2s;          // a client that is alive may never pause
constexpr int kMostRounds = 20;  // for a window's worth, from a peer that adds one segment in each

bool has_left(const tcp::Connection& socket) { return socket.has_input_ended() || is_over(socket.phase()); }

}  // namespace

void AddressStream::begin_probing() {
  service_->set_gathering(true);
  if (std::exchange(stage_, Stage::kProbing) != Stage::kProbing) probing_ = {service_->unanswered().size()};
}

// A peer has as long to answer as a gateway would have. But the clients' switch may be slower to start than
// the hosts, so while none at all has answered, each has the Service's minute.
void AddressStream::end_unanswered() {
  const std::vector<tcp::Connection*> unanswered = service_->unanswered();
  if (!probing_.first_heard && unanswered.size() < probing_.unanswered) probing_.first_heard = now_;
  if (!probing_.first_heard || now_ - *probing_.first_heard < kRetireSilentAfter) return;
  for (const tcp::Connection* socket : unanswered) {
    if (Client* client = find(socket->id()); client != nullptr && client->is_announced)
      disconnect(*client, "which did not answer after an outage");
  }
}

// What a peer has yet to resend may end with a FIN, and nothing tells that before its own timer has run out.
// More may then wait behind what it had sent.
bool AddressStream::awaits_resent_input() {
  if (const std::vector<tcp::Connection*> unsettled = service_->unsettled(); !unsettled.empty()) {
    const Duration waited = now_ - probing_.first_heard.value_or(now_);
    if (waited > kRetireSilentAfter && !std::exchange(probing_.has_warned, true))
      environment_.warn(why_waiting().value_or(""));
    if (waited < kLongestResendTimer) return true;
  }
  if (!probing_.settled) probing_.settled = now_;
  const Duration overtime = now_ - *probing_.settled - kTimeToSendBacklog;
  const auto is_sending = [&](const auto& one) {
    const tcp::Connection& socket = one.second.socket;
    if (has_left(socket)) return false;
    if (overtime < 0s && socket.may_read()) return true;
    return socket.may_send_another_round() && overtime < kMostRounds * socket.round_trip();
  };
  return std::ranges::any_of(clients_, is_sending);
}

std::optional<std::string> AddressStream::why_waiting() {
  if (!began_ || !is_probing()) return std::nullopt;
  const std::vector<tcp::Connection*> unsettled = service_->unsettled();
  if (unsettled.empty()) return "after an outage its guest waits for its clients' backlog";
  const tcp::Tuple& first = (*std::ranges::min_element(unsettled, {}, &tcp::Connection::id))->tuple();
  return fmt::format("after an outage its guest waits for the client at {}{}, which may have left",
                     first.peer.text(first.peer_port),
                     unsettled.size() > 1 ? fmt::format(" and {} more", unsettled.size() - 1) : "");
}

bool AddressStream::goes_first(const Client& client) const {
  if (has_left(client.socket)) return client.is_announced || is_outbound(client.socket.id());
  return stage_ == Stage::kDrainingBacklogs && client.may_hide_its_end && now_ < telling_.drains_until;
}

void AddressStream::enter(Stage stage) {
  stage_ = stage;
  telling_.progressed = now_;
  for (auto& [id, client] : clients_) line_up(client);
}

void AddressStream::probe() {
  end_unanswered();
  if (awaits_resent_input()) return;
  for (auto& [id, client] : clients_)
    client.may_hide_its_end = client.is_announced && client.socket.is_held_back();
  service_->set_gathering(false);
  enter(Stage::kTellingEnds);
  while (has_work()) serve_line();
}

// An end may stand behind input that passes only as the guest answers, or that no window had room for.
void AddressStream::tell_ends() {
  if (input_released_ < telling_.input_end) telling_.progressed = now_;
  const Duration standstill = now_ - telling_.progressed;
  const auto is_awaited = [&](const Client& client) {
    const Duration longest =
        has_left(client.socket) ? kLongestStandstill : kTimeToSendBacklog + client.socket.round_trip();
    return goes_first(client) && !client.connection.has_input_ended() && standstill < longest;
  };
  const auto all = clients_ | std::views::values;
  if (std::ranges::any_of(all, is_awaited)) return;
  if (stage_ == Stage::kTellingEnds && std::ranges::any_of(all, &Client::may_hide_its_end)) {
    telling_.drains_until = now_ + kLongestDrain;
    return enter(Stage::kDrainingBacklogs);
  }
  telling_.input_end = input_end();
  enter(Stage::kServing);
}

}  // namespace ccr::protocol
