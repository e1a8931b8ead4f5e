#include "channel/watchdog.h"

#include <seccomp.h>

#include <algorithm>
#include <csignal>

#include "channel/post_mortem.h"

#include "base/units.h"
#include "channel/open_connections.h"

namespace ccr::channel {
namespace {

std::string printable_line(std::span<const char> text) {
  std::string line(text.begin(), text.end());
  line.resize(std::min(line.size(), line.find('\0')));
  std::ranges::replace_if(line, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return line;
}

std::optional<std::string> describe(const LastWords& words) {
  const LastWords::Cause cause = words.cause.load();
  const int number = words.number;
  switch (cause) {
    case LastWords::Cause::kNone:
      return std::nullopt;
    case LastWords::Cause::kSignal:
      if (number != SIGSEGV && number != SIGBUS) return "crashed with " + describe_signal(number);
      return fmt::format("crashed with {} at address {:#x}", describe_signal(number), words.address);
    case LastWords::Cause::kExit:
      return fmt::format("called exit({})", number);
    case LastWords::Cause::kSystemCall:
      return fmt::format(
          "made the system call {}, which is refused: threads, processes, files, sockets, signals and "
          "mappings cannot be replicated",
          system_call_name(number));
    case LastWords::Cause::kRuntime:
      if (number == 0) return printable_line(words.text);
      return printable_line(words.text) + ": " + std::generic_category().message(number);
  }
  return "overwrote its channel to the host";
}

// A table that doubles asks for twice what it has, whoever's request fills it. An input that wants more than
// twice all that the guest had is itself at fault.
void blame_heap(const Shared& shared, Crash& crash) {
  const HeapStatus& heap = shared.status.heap;
  if (heap.refusals.load() == 0 || heap.refusal_turn.load() != shared.status.turns.load()) return;
  const uint64_t refused = std::min(heap.refused_pages.load(), UINT64_MAX / kPageSize / 2) * kPageSize;
  const uint64_t used = heap.used_pages_at_refusal.load() * kPageSize;
  crash.heap_full = used + refused <= 3 * heap.used_bytes.load();
  crash.reason += fmt::format(" {}: {} more were refused, with {} of {} in use",
                              crash.heap_full ? "on a full heap" : "as one callback outgrew the heap",
                              format_size(refused), format_size(used), format_size(shared.setup.heap_bytes));
}

}  // namespace

std::string system_call_name(int number) {
  const std::unique_ptr<char, decltype(&std::free)> name(
      ::seccomp_syscall_resolve_num_arch(SCMP_ARCH_X86_64, number), &std::free);
  return name ? name.get() : fmt::format("number {}", number);
}

std::optional<Crash> Watchdog::check(Time now, bool serving) {
  std::optional<std::string> reason = find_death(now);
  if (!reason) reason = verdict_;
  if (!reason && serving && is_hung(now)) {
    reason = fmt::format("hung for more than {:g} s", to_seconds(hang_limit_));
  }
  if (!reason) return std::nullopt;

  const Status& status = child_.shared().status;
  const uint32_t activity = status.activity.load();
  Crash crash{.reason = "the guest " + *reason, .in_timer = activity == Status::kInTimer};
  crash.in_restore = activity == Status::kInRestore;
  crash.was_killed = reason->starts_with("was killed");
  if (working_since_ && last_turn_ == status.turns.load()) crash.lasted = now - *working_since_;
  if (activity >= static_cast<uint32_t>(EventKind::kOpen) &&
      activity <= static_cast<uint32_t>(kLastEventKind)) {
    crash.event = static_cast<EventKind>(activity);
    crash.connection = status.connection.load();
    crash.peer =
        printable_line(read_peer(child_.image_fd(), status.peer_table.load(), guests_id(crash.connection)));
  }
  blame_heap(child_.shared(), crash);
  child_.kill();
  crash.remains = std::make_shared<Remains>(child_.shared());
  return crash;
}

std::optional<std::string> Watchdog::find_death(Time now) {
  const bool dying = child_.is_dying();
  // Asking the kernel catches a guest that died before it could arm its futex, or that overwrote it.
  if (!dying && now < next_wait_) return std::nullopt;
  next_wait_ = now + 5ms;
  std::optional<std::string> exit = child_.exit_description();
  if (std::optional<std::string> words = describe(child_.shared().status.last_words)) return words;
  if (dying && !exit) return "was killed by a signal from outside, or for lack of memory";
  return exit;
}

bool Watchdog::is_hung(Time now) {
  // A long gap means that the host was frozen, and most likely the guest with it.
  const Duration elapsed = std::clamp<Duration>(now - last_look_, 0ns, hang_limit_ / 4);
  last_look_ = now;
  const uint64_t turn = child_.shared().status.turns.load();
  if (std::exchange(last_turn_, turn) != turn) {
    stuck_ = 0ns;
    working_since_.reset();
  } else if (child_.shared().guest_sleeps.load() == 0) {
    stuck_ += elapsed;
  }
  if (!working_since_ && child_.shared().status.activity.load() != 0) working_since_ = now;
  return stuck_ > hang_limit_;
}

}  // namespace ccr::channel
