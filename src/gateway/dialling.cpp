// How Clients dials for a guest. A kConnect is released output, so it comes once, and it is dialled once: a
// successor resolves a name again, but inherits any socket.
#include <spdlog/spdlog.h>

#include "gateway/clients.h"

namespace ccr::gateway {
namespace {

// The guest is not trusted, so this is the check that counts.
Result<net::Address> find_allowed(const protocol::Spec& spec, std::string destination) {
  for (char& letter : destination)
    letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  Result<net::Address> address = net::Address::parse(destination);
  if (address && std::ranges::count(spec.destinations, address->text()) > 0) return address;
  return tl::unexpected(Error{"--connect does not list it", EACCES});
}

int pending_error(const Fd& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error != 0 ? error : ECONNABORTED;
}

}  // namespace

void Clients::dial(ConnectionId id, std::string_view destination) {
  if (!is_outbound(id) || clients_.contains(id)) return;
  Client& client = add(id, std::string(destination));
  client.dial = Dial::kResolving;
  client.socket_full = true;
  line_up_to_write(client);
}

void Clients::advance_dial(Client& client) {
  if (client.guest_closed && client.backlog.empty())
    return fail_dial(client, {"the guest gave up before it connected", ECANCELED});
  if (client.dial == Dial::kResolving) {
    if (std::exchange(client.awaits_resolver, true)) return;
    const Result<net::Address> address = find_allowed(stream_.record().spec, client.peer);
    if (!address) return fail_dial(client, address.error());
    return net::resolve_afresh(*address, [this, mailbox = loop_.mailbox(), id = client.id,
                                          destination = client.peer](const auto& resolved) {
      mailbox.post([this, id, destination, resolved] { on_resolved(id, destination, resolved); });
    });
  }
  net::SocketAddress peer;
  if (::getpeername(client.socket.get(), peer.get(), &peer.size) != 0) {
    if (!net::is_over(client.socket.get())) return;
    const int error = pending_error(client.socket);
    return fail_dial(client, {std::generic_category().message(error), error});
  }
  last_failed_dial_.clear();
  client.dial = Dial::kDone;
  client.peer = peer.numeric().text();
  client.socket_full = false;
  client.readable = true;
  if (!client.guest_closed) stream_.push({EventKind::kOpen, client.id, as_bytes(client.peer)});
  await_release_of_open(client);
  line_up_to_write(client);
  line_up_to_read(client);
}

// Until then this gateway may be retired, or have been, and the guest hear that the dial never connected.
void Clients::await_release_of_open(Client& client) {
  client.silent_until = stream_.input_end();
  unreleased_opens_.push_back(client.id);
}

void Clients::follow_released_opens() {
  for (; !unreleased_opens_.empty(); unreleased_opens_.pop_front()) {
    const auto found = clients_.find(unreleased_opens_.front());
    if (found == clients_.end()) continue;
    if (found->second.silent_until > answered_) return;
    found->second.socket_full = false;
    line_up_to_write(found->second);
  }
}

// After a forced recovery the guest may give the same id to another dial.
void Clients::on_resolved(ConnectionId id, const std::string& destination,
                          const Result<net::SocketAddress>& address) {
  const auto found = clients_.find(id);
  if (found == clients_.end() || found->second.dial != Dial::kResolving || found->second.peer != destination)
    return;
  Client& client = found->second;
  if (!address) return fail_dial(client, {address.error().message, EHOSTUNREACH});
  Result<Fd> socket = net::start_connecting(*address);
  if (!socket) return fail_dial(client, socket.error());
  tune(*socket);
  if (!may_take(socket->get())) return fail_dial(client, {"too few descriptors are left", ENOBUFS});
  client.dial = Dial::kConnecting;
  attach(client, std::move(*socket));
}

void Clients::fail_dial(Client& client, const Error& error) {
  if (std::exchange(last_failed_dial_, client.peer) != client.peer)
    spdlog::warn("{}: cannot dial {:?}: {}", counters_.workload, client.peer, error.message);
  if (!std::exchange(client.guest_closed, true))
    stream_.push({EventKind::kClose, client.id, data_of(static_cast<uint32_t>(error.code))});
  remove(client);
}

}  // namespace ccr::gateway
