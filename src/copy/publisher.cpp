#include "copy/publisher.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/units.h"

namespace ccr::copy {
namespace {

constexpr size_t kMostAtOnce = 32;  // then acknowledgements and replies get their turn
constexpr size_t kMostNotes = 16;
constexpr Duration kRoomInterval = 200us;

}  // namespace

Time Publisher::send(protocol::Datagrams& datagrams, const std::vector<std::string>& listed, Time now) {
  if (datagrams.dropped() != 0)
    note_once(fmt::format("drops datagrams, since {} wait", format_size(protocol::Datagrams::kMaxBytes)));
  // A host that stalls here must not send old news after its successor's, so each has a new look at the
  // lease.
  for (size_t sent = 0; datagrams.sendable(Clock::now()) != 0; datagrams.pop()) {
    if (sent++ == kMostAtOnce) return now;
    const Datagram datagram = datagrams.at(0);
    for (; next_destination_ < listed.size(); ++next_destination_) {
      const std::string& name = listed[next_destination_];
      if ((datagram.destination.empty() || datagram.destination == name) && !send_to(name, datagram))
        return now + kRoomInterval;
    }
    next_destination_ = 0;
    if (datagram.destination.empty() ? listed.empty()
                                     : std::ranges::count(listed, datagram.destination) == 0) {
      const bool is_address =
          !datagram.destination.empty() &&
          datagram.destination.find_first_not_of("0123456789abcdef.:[]") == std::string::npos;
      note_once(fmt::format("drops its datagrams to {}, which --publish does not list",
                            is_address ? datagram.destination : "a destination"));
    }
  }
  return Time::max();
}

Result<Publisher::Destination*> Publisher::open(const std::string& name) {
  if (const auto known = destinations_.find(name); known != destinations_.end()) return &known->second;
  const net::SocketAddress address = CCR_TRY(net::Address::parse(name).and_then(net::resolve));
  Fd socket(::socket(address.get()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int yes = 1;
  if (!socket || ::setsockopt(socket.get(), SOL_SOCKET, SO_BROADCAST, &yes, sizeof yes) != 0)
    return fail_errno("make a socket");
  return &(destinations_[name] = {address, std::move(socket)});
}

// The socket is not connected, so a receiver that is away costs no later datagram.
bool Publisher::send_to(const std::string& name, const Datagram& datagram) {
  const Result<> sent = open(name).and_then([&](Destination* to) -> Result<> {
    const bool is_ipv4 = to->address.get()->sa_family == AF_INET;
    if (std::exchange(to->hops, datagram.hops) != datagram.hops) {
      ::setsockopt(to->socket.get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6,
                   is_ipv4 ? IP_MULTICAST_TTL : IPV6_MULTICAST_HOPS, &to->hops, sizeof to->hops);
    }
    if (::sendto(to->socket.get(), datagram.payload.data(), datagram.payload.size(), 0, to->address.get(),
                 to->address.size) < 0)
      return fail_errno("send");
    return {};
  });
  if (sent || sent.error().code == EAGAIN) return sent.has_value();
  note_once(fmt::format("drops its datagrams to {}: {}", name, sent.error().message));
  return true;
}

void Publisher::note_once(const std::string& text) {
  if (noted_.size() < kMostNotes && noted_.insert(text).second) note_(text);
}

}  // namespace ccr::copy
