#include "host/log_relay.h"

#include "control/client.h"

namespace ccr::host {
namespace {

constexpr Duration kRelayInterval = 100ms;
constexpr Duration kRestInterval = 1s;  // between looks for a new standby, and after a failure

// While it is busy, it belongs to the thread that sends.
struct Relay {
  protocol::CopyId standby = 0;
  uint64_t sent = 0;
  uint64_t seen = 0;
  Time next_look{};
  bool failed = false;
  std::atomic<bool> busy = false;
};

Result<protocol::Member> standby_of(Copy& copy) {
  const protocol::Member* standby =
      copy.primary() != nullptr ? copy.node()->record().replica(protocol::Role::kStandby) : nullptr;
  if (standby == nullptr) return fail("it leads no standby");
  return *standby;
}

Result<> pass_on(Services& services, const CopyRef& copy, Relay& relay) {
  const protocol::Member standby = CCR_TRY(copy.call(standby_of));
  if (std::exchange(relay.standby, standby.id) != standby.id) relay.sent = 0;
  const control::Client host(services.security, standby.address, services.workers.stop_token());
  while (relay.sent < relay.seen) {
    const control::LogText log = services.logs.read(copy.spec().id, relay.sent);
    if (log.text.empty()) break;
    CCR_TRY(host.keep_log(copy.spec().id, log));
    relay.sent = log.next_offset;
  }
  return {};
}

using Relays = std::map<protocol::CopyId, std::shared_ptr<Relay>>;

void relay_logs(Services& services, Copies& copies, Relays& relays) {
  auto earlier = std::exchange(relays, {});
  for (const CopyRef& copy : copies.list()) {
    const uint64_t end = services.logs.own_end(copy.spec().id);
    if (end == 0 || copy.member().role == protocol::Role::kWitness) continue;
    std::shared_ptr<Relay>& relay = relays[copy.member().id] = earlier[copy.member().id];
    if (!relay) relay = std::make_shared<Relay>();
    if (relay->busy || (Clock::now() < relay->next_look && (relay->failed || end == relay->seen))) continue;
    relay->seen = end;
    relay->busy = true;
    services.workers.try_start([&services, copy, relay](const Result<>& thread) {
      relay->failed = !thread || !pass_on(services, copy, *relay);
      relay->next_look = Clock::now() + kRestInterval;
      relay->busy = false;
    });
  }
}

}  // namespace

void relay_log_now(Services& services, const CopyRef& primary) {
  Relay relay{.seen = services.logs.own_end(primary.spec().id)};
  std::ignore = pass_on(services, primary, relay);
}

Chores::Chore log_relay(Services& services, Copies& copies) {
  return {.rest = kRelayInterval,
          .step = [&, relays = Relays()](const auto&) mutable { relay_logs(services, copies, relays); },
          .thread = Chores::Thread::kNone};
}

}  // namespace ccr::host
