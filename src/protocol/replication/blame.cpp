#include "protocol/replication/blame.h"

#include <algorithm>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr size_t kMaxPoisoned = 64;
constexpr uint64_t kMaxDoubts = 3;

}  // namespace

void Blame::tick(bool guest_is_paused, Time now) {
  if (!guest_is_paused) ran_ += now - ticked_;
  ticked_ = now;
}

// The timer that crashed is due at once, or after an epoch's worth of sound ticks. How long the callback then
// takes says nothing, since it may wait for the link.
bool Blame::came_soon(const GuestCrash& crash, Time now) const {
  const Duration before_it = ran_ + (now - ticked_) - crash.lasted;
  return crashed_before() && before_it < Duration(context_.record().spec.hang_limit_ns) + kRetireSilentAfter;
}

bool Blame::timer_did_it_twice(const GuestCrash& crash, Time now) const {
  return watches_timer() && crash.in_timer && came_soon(crash, now);
}

// No callback runs for such a connection.
bool Blame::is_forgotten(const Poison& suspect) const {
  return suspect.skip_on_close && std::ranges::count(context_.record().crash.poisoned, suspect) > 0;
}

// Ends the reason of a crash in a connection's callback, until that connection is blamed. The guest's id for
// it would not do: a gateway whose first input is undone may get another slot in the next term.
std::string Blame::whose(const GuestCrash& crash) const {
  return fmt::format(" was being {} (number {} of gateway {:016x})",
                     crash.event == EventKind::kClose ? "closed" : "served",
                     crash.connection & kLocalConnectionMask, gateways_.last_owner_of(crash.connection));
}

bool Blame::ran_last_time_too(const GuestCrash& crash) const {
  return context_.record().crash.reason.ends_with(whose(crash));
}

std::optional<Poison> Blame::input_that_did_it_twice(const GuestCrash& crash, Time now) const {
  if (!crashed_before() || crash.in_timer) return std::nullopt;
  // An input may damage the runtime, which then fails as it closes that input's epoch.
  if (!crash.event) {
    const std::optional<Poison> suspect = gateways_.input_under_test();
    return crash.was_killed || !suspect || is_forgotten(*suspect) ? std::nullopt : suspect;
  }
  if (!has_connection(*crash.event)) return std::nullopt;
  // Closes also come of a timer or a retired gateway, and are then no resent input. Neither is what a program
  // with a `main` was too busy to read before its epoch ended.
  const bool is_repeat =
      gateways_.careful() || !is_clients_input(*crash.event) ||
      (context_.record().spec.streams == StreamKind::kPaced && ran_last_time_too(crash) &&
       came_soon(crash, now)) ||
      (crash.event == EventKind::kClose && (ran_last_time_too(crash) || came_soon(crash, now)));
  const std::optional<GatewayId> gateway = gateways_.gateway_of(crash.connection);
  if (!is_repeat || !gateway) return std::nullopt;
  return Poison{*gateway, crash.connection & kLocalConnectionMask, is_any_close(*crash.event)};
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

Blame::Verdict Blame::judge(const GuestCrash& crash, bool has_served, Time now) const {
  const Record& record = context_.record();
  Verdict verdict{{record.crash.count + 1, term_, crash.reason, crash.in_timer, record.crash.poisoned}};
  CrashNote& note = verdict.crash;
  std::erase_if(note.poisoned, [&](const Poison& one) { return gateways_.is_spent(one); });
  note.in_close = crash.event == EventKind::kClose;
  const bool is_connections = crash.event && is_clients_input(*crash.event);
  if (is_connections) note.reason += fmt::format("; connection {}{}", crash.connection, whose(crash));

  const std::optional<Poison> culprit = input_that_did_it_twice(crash, now);
  const bool is_outside = !crash.in_timer && !crash.event;
  // A kill may stop at any time. The runtime's own death, with nothing done, comes of the state itself.
  const bool is_stuck = is_outside && !crash.was_killed && !has_served && came_soon(crash, now);
  if (!culprit && !is_stuck && !timer_did_it_twice(crash, now)) return verdict;
  // What was running may be innocent of these, or have crashed only once. The crashes must still end.
  const bool is_doubtful = crash.was_killed || is_outside || (is_connections && !ran_last_time_too(crash));
  // A program with a `main` would wait for ever on a dial whose end it is not told.
  const bool needs_its_peer = culprit && culprit->skip_on_close && is_outbound(culprit->connection) &&
                              record.spec.streams == StreamKind::kPaced;
  if (is_doubtful && record.crash.doubts < kMaxDoubts) {
    note.doubts = record.crash.doubts + 1;
  } else if (!culprit || crash.heap_full || needs_its_peer) {
    if (!culprit && is_stuck) note.reason += kOutsideCallbacks;
    verdict.halted = describe_halt(note, record.spec);
  } else {
    add_poison(note.poisoned, *culprit);
    note.in_close = false;
    note.reason = fmt::format("{}; closed connection {}, whose input did that twice", crash.reason,
                              gateways_.id_of(*culprit));
  }
  return verdict;
}

}  // namespace ccr::protocol
