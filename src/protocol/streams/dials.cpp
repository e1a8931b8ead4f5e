#include "protocol/streams/dials.h"

#include <utility>

#include "base/hash.h"

namespace ccr::protocol {

// Behind a firewall that drops packets, the guest gives up long before the gateway's kernel does. But it may
// also dial, send and close in one go, before the gateway has had any chance.
bool Dials::on_output(const Event& event, uint64_t offset, uint64_t released) {
  if (event.kind == EventKind::kConnect) pending_[event.connection] = {checksum(event.data), offset};
  if (event.kind != EventKind::kClose) return false;
  const std::optional<Pending> dial = take(event.connection);
  return dial && dial->offset < released && on_failure(event.connection, dial->destination);
}

bool Dials::on_input(const Event& event) {
  if (event.kind != EventKind::kOpen && !is_any_close(event.kind)) return false;
  const Pending dial = take(event.connection).value_or(Pending());
  const bool has_error = event.kind == EventKind::kClose && !event.data.empty();
  return has_error && on_failure(event.connection, dial.destination);
}

std::optional<Dials::Pending> Dials::take(ConnectionId connection) {
  const auto taken = pending_.extract(connection);
  return taken ? std::optional(taken.mapped()) : std::nullopt;
}

bool Dials::on_failure(ConnectionId connection, uint64_t destination) {
  const uint64_t previous = std::exchange(last_failed_destination_, destination).value_or(destination);
  return previous == destination || checksum({}, connection) % 2 == 0;
}

}  // namespace ccr::protocol
