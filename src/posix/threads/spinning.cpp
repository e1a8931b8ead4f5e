#include "posix/threads/spinning.h"

#include <sys/time.h>

#include "guest/image.h"
#include "posix/base/runtime.h"
#include "posix/threads/handoffs.h"
#include "posix/threads/loose_ends.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

// A turn doubles while its thread works. The second bounds it while a client waits.
constexpr Duration kShortestTurn = 15us, kLongestTurnBeforeReply = 60us, kLongestTurn = 480us;
// A sample may miss the `pause`, so a few that do must not end the guess.
constexpr int kScoreOfASpin = 4, kHighestScore = 16;
// A nap is a small share of the time since the last work, so a short wait on the clock stays exact.
constexpr int kIdleTimePerNap = 16;
constexpr Duration kShortestNap = 50us, kLongestNap = 250us;
constexpr uint32_t kLargestCount = 1 << 26;  // between two samples

Duration machine_time() { return guest::monotonic_now().time_since_epoch(); }

// The timer on CPU time has the grain of Linux's tick.
void set_real_timer(Duration length) {
  scratch().real_timer = length;
  const itimerval timer{{}, as_timeval(length)};
  guest::system_call(SYS_setitimer, ITIMER_REAL, &timer, nullptr, guest::kOwnCallMark);
}

// These take long, so an interrupt mostly comes just after one.
constexpr std::string_view kPause = "\xf3\x90", kReadCycles = "\x0f\x31", kReadCyclesAndCore = "\x0f\x01\xf9";

bool follows(uintptr_t instruction, std::string_view code) {
  return instruction % kPageSize >= code.size() &&
         std::string_view(reinterpret_cast<const char*>(instruction - code.size()), code.size()) == code;
}

uint64_t mix(uint64_t hash, uint64_t value) { return (std::rotl(hash, 29) ^ value) * 0x9e3779b97f4a7c15; }

std::array<long, 15> general_of(const Registers& registers) {
  const auto& [rdi, rsi, rdx, r10, r8, r9] = registers.arguments;
  return {rdi,
          rsi,
          rdx,
          r10,
          r8,
          r9,
          registers.rax,
          registers.rcx,
          registers.r11,
          registers.rbx,
          registers.rbp,
          registers.r12,
          registers.r13,
          registers.r14,
          registers.r15};
}

uint32_t hash_of(const Registers& registers) {
  uint64_t hash = mix(registers.stack_pointer, scratch().vectors);
  for (const long value : general_of(registers)) hash = mix(hash, value);
  return hash >> 32;
}

// Since it was last preempted at this instruction, no register has done anything but count up.
bool note_counters(Thread& thread, const Registers& registers) {
  Sample sample{
      {static_cast<uintptr_t>(registers.instruction), static_cast<uintptr_t>(registers.stack_pointer)},
      scratch().vectors};
  std::ranges::copy(general_of(registers), sample.general.begin());
  auto& samples = thread.samples_by_instruction;
  const Sample before =
      std::exchange(samples[(mix(0, sample.place.instruction) >> 32) % samples.size()], sample);
  thread.sampled_at = sample.place;
  return before.place == sample.place && before.vectors == sample.vectors &&
         std::ranges::equal(before.general, sample.general, [](uint32_t earlier, uint32_t later) {
           return later - earlier <= kLargestCount;
         });
}

Duration turn_of(const Habits& habits) {
  const bool is_awaited =
      has_loose_ends() || has_open_requests() || runtime::later_input() != runtime::Waiting::kNothing;
  return std::clamp(habits.turn, kShortestTurn, is_awaited ? kLongestTurnBeforeReply : kLongestTurn);
}

}  // namespace

TurnWatch::TurnWatch(Thread& thread) : thread_(thread) {
  const Habits& habits = thread.habits;
  if (!habits.is_restless && !habits.needs_timer) [[likely]] {
    scratch().was_sampled = false;
    return;
  }
  scratch().idle_calls = scratch().clock_calls = 0;
  scratch().was_sampled = false;
  if (!scratch().is_child && (habits.needs_timer || is_in_busy_slice())) set_real_timer(turn_of(habits));
  written_pages_ = runtime::written_pages();
  began_ = machine_time();
}

// Work may poll and read the clock as often as a wait does, but it soon writes to new memory.
TurnWatch::Guess TurnWatch::guess() const {
  if (scratch().was_sampled && scratch().sample_spins) return Guess::kWaits;
  if (began_ == 0ns || runtime::written_pages() != written_pages_) return Guess::kWorks;
  const Duration taken = machine_time() - began_;
  if (1us * (scratch().idle_calls - scratch().clock_calls) >= taken) return Guess::kWaits;
  const bool times = (scratch().was_sampled && scratch().sample_times) || 1us * scratch().idle_calls >= taken;
  return times ? Guess::kWatchesClock : Guess::kWorks;
}

TurnWatch::~TurnWatch() {
  Habits& habits = thread_.habits;
  const bool is_restless = thread_.state == Thread::State::kRunnable;
  const Guess guessed = is_restless ? guess() : Guess::kWorks;
  const bool spins = guessed != Guess::kWorks;
  if (scratch().real_timer != 0ns) set_real_timer(0ns);
  if (habits.is_restless != is_restless) habits.is_restless = is_restless;
  if (!is_restless) [[likely]] {
    scratch().epoch_has_work = true;
    scratch().idle_since = 0ns;
    note_turn(thread_, TurnEnd::kBlocks);
    return;
  }
  habits.spin_score = std::clamp(habits.spin_score + (spins ? kScoreOfASpin : -1), 0, kHighestScore);
  if (runtime::is_starting()) {
    const int step = guessed == Guess::kWaits ? kScoreOfASpin : -1;
    habits.wait_score = std::clamp(habits.wait_score + step, 0, kHighestScore);
  }
  habits.turn = spins ? kShortestTurn : std::clamp(2 * habits.turn, kShortestTurn, kLongestTurn);
  if (habits.spin_score == 0) scratch().epoch_has_work = true;
  // A computation with a deadline looks the same, and naps would make that twenty times as slow.
  if (habits.spin_score == 0 || guessed == Guess::kWatchesClock) scratch().idle_since = 0ns;
  const bool counts = scratch().was_sampled && scratch().sample_counts && began_ != 0ns &&
                      runtime::written_pages() == written_pages_;
  note_turn(thread_, spins ? TurnEnd::kSpins : counts ? TurnEnd::kCounts : TurnEnd::kWorks);
  if (!spins) return;
  habits.needs_timer |= is_slice_over();
  habits.has_spun_unasked |= !thread_.has_request;
  // One that a request has started or woken needs more proof. If its client has no answer, or nobody else
  // could serve, it may be hanging, which must be undone.
  const bool is_used_to_it = (habits.has_spun_unasked && is_back_at_its_wait(thread_)) ||
                             (habits.spin_score == kHighestScore && !runtime::is_starting());
  if (thread_.has_request && is_used_to_it && !owes_answer(thread_) && can_others_serve())
    end_request(thread_);
}

// Ever later, or on a slow machine the signals might leave the thread no time.
void on_turn_over(bool is_preempted) {
  if (is_preempted) scratch().real_timer = 0ns;
  if (scratch().real_timer != 0ns) set_real_timer(std::min<Duration>(2 * scratch().real_timer, 4ms));
}

void sample_vectors(const _libc_fpstate& state) {
  uint64_t hash = 0;
  for (const _libc_xmmreg& one : state._xmm) {
    for (const uint64_t half : std::bit_cast<std::array<uint64_t, 2>>(one)) hash = mix(hash, half);
  }
  for (const _libc_fpxreg& one : state._st) hash = mix(hash, std::bit_cast<uint64_t>(one.significand));
  scratch().vectors = hash >> 32;
}

// A loop that only reads has few states, so its registers come again.
void sample_registers(const Registers& registers) {
  Habits& habits = current_thread().habits;
  const uint32_t sample = hash_of(registers);
  const bool repeats = std::ranges::count(habits.samples, sample) != 0;
  if (!repeats) habits.samples[habits.next_sample++ % std::size(habits.samples)] = sample;
  scratch().was_sampled = true;
  scratch().sample_spins = repeats || follows(registers.instruction, kPause);
  scratch().sample_counts = note_counters(current_thread(), registers);
  scratch().sample_times =
      follows(registers.instruction, kReadCycles) || follows(registers.instruction, kReadCyclesAndCore);
}

Moment next_turn() {
  if (scratch().idle_since == 0ns) return kAtOnce;
  const Duration nap = std::min((machine_time() - scratch().idle_since) / kIdleTimePerNap, kLongestNap);
  return nap < kShortestNap ? kAtOnce : after(nap);
}

// Nobody has seen what an epoch with no input and no output holds, so a failover may lose it at any age.
void end_timer_callback() {
  if (is_idle()) return;
  if (scratch().idle_since == 0ns) scratch().idle_since = machine_time();
  if (!scratch().epoch_has_work) runtime::keep_idle_epoch_open();
}

}  // namespace ccr::posix
