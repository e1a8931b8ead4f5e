// How Clients dials for a guest. A kConnect is released output, so it comes once, and it is dialled once: a
// successor resolves a name again, but inherits any socket.
#include <spdlog/spdlog.h>

#include "gateway/clients.h"
#include "net/destinations.h"

namespace ccr::gateway {
namespace {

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
  if (client.connection.has_guest_closed() && client.backlog.empty())
    return fail_dial(client, {"the guest gave up before it connected", ECANCELED});
  if (client.dial == Dial::kResolving) {
    if (std::exchange(client.awaits_resolver, true)) return;
    const Result<net::Address> address = net::find_allowed(stream_.record().spec.destinations, client.peer);
    if (!address) return fail_dial(client, address.error());
    return net::resolve_afresh(*address, [this, mailbox = loop_.mailbox(), id = client.connection.id(),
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
  client.connection.on_dialled(client.peer);
  await_release_of_open(client);
  line_up_to_write(client);
  line_up_to_read(client);
}

// Until then this gateway may be retired, or have been, and the guest hear that the dial never connected.
void Clients::await_release_of_open(Client& client) {
  client.silent_until = stream_.input_end();
  unreleased_opens_.push_back(client.connection.id());
}

void Clients::follow_released_opens() {
  for (; !unreleased_opens_.empty(); unreleased_opens_.pop_front()) {
    const auto found = clients_.find(unreleased_opens_.front());
    if (found == clients_.end()) continue;
    if (found->second.silent_until > stream_.input_released()) return;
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
  client.connection.fail_dial(error.code);
  remove(client);
}

}  // namespace ccr::gateway
