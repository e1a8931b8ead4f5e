#include "protocol/blame.h"

#include <algorithm>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr size_t kMaxPoisoned = 64;
constexpr uint64_t kMaxDoubts = 3;

// Ends the reason of a crash in a close.
std::string closing(ConnectionId connection) {
  return fmt::format("; while closing connection {}", connection);
}

}  // namespace

void Blame::tick(bool guest_is_paused, Time now) {
  if (!guest_is_paused) ran_ += now - ticked_;
  ticked_ = now;
}

// The timer that crashed is due at once, or after an epoch's worth of sound ticks. How long the callback then
// takes says nothing, since it may wait for the link.
bool Blame::timer_did_it_twice(const GuestCrash& crash, Time now) const {
  const Duration before_it = ran_ + (now - ticked_) - crash.lasted;
  return watches_timer() && crash.in_timer &&
         before_it < Duration(context_.record().spec.hang_limit_ns) + kRetireSilentAfter;
}

std::optional<Poison> Blame::input_that_did_it_twice(const GuestCrash& crash) const {
  if (!crashed_before() || crash.in_timer) return std::nullopt;
  // An input may damage the runtime, which then fails as it closes that input's epoch.
  if (!crash.event) return crash.was_killed ? std::nullopt : gateways_.input_under_test();
  // Closes also come of a timer or a retired gateway, and are then no resent input.
  const CrashNote& last = context_.record().crash;
  const bool closed_before = last.in_close && last.reason.ends_with(closing(crash.connection));
  const bool is_repeat = gateways_.careful() || crash.event > EventKind::kClose ||
                         (crash.event == EventKind::kClose && closed_before);
  const std::optional<GatewayId> gateway = gateways_.gateway_of(crash.connection);
  if (!is_repeat || !gateway) return std::nullopt;
  return Poison{*gateway, crash.connection & kLocalConnectionMask, crash.event >= EventKind::kClose};
}

// The list is part of every swap, so it is kept short. One that the guest has yet to hear of always stays.
void Blame::add_poison(std::vector<Poison>& poisoned, const Poison& poison) const {
  std::erase_if(poisoned, [&](const Poison& one) {
    return one.gateway == poison.gateway && one.connection == poison.connection;
  });
  if (poisoned.size() >= kMaxPoisoned) {
    const auto spare =
        std::ranges::find_if(poisoned, [&](const Poison& one) { return !gateways_.owes_abort(one); });
    if (spare != poisoned.end()) poisoned.erase(spare);
  }
  poisoned.push_back(poison);
}

Blame::Verdict Blame::judge(const GuestCrash& crash, Time now) const {
  const Record& record = context_.record();
  Verdict verdict{{record.crash.count + 1, term_, crash.reason, crash.in_timer, record.crash.poisoned}};
  CrashNote& note = verdict.crash;
  std::erase_if(note.poisoned, [&](const Poison& one) { return gateways_.is_spent(one); });
  note.in_close = crash.event == EventKind::kClose;
  if (note.in_close) note.reason += closing(crash.connection);

  const std::optional<Poison> culprit = input_that_did_it_twice(crash);
  if (!culprit && !timer_did_it_twice(crash, now)) return verdict;
  // What was running may be innocent of these. If it is not, the crashes must still end.
  const bool is_doubtful = crash.was_killed || (!crash.in_timer && !crash.event);
  if (is_doubtful && record.crash.doubts < kMaxDoubts) {
    note.doubts = record.crash.doubts + 1;
  } else if (!culprit || crash.heap_full) {
    verdict.halted = describe_halt(note, record.spec.name);
  } else {
    add_poison(note.poisoned, *culprit);
    note.in_close = false;
    note.reason +=
        fmt::format("; closed connection {}, whose input did that twice", gateways_.id_of(*culprit));
  }
  return verdict;
}

}  // namespace ccr::protocol
