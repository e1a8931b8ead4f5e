#include "posix/threads/deadline.h"

#include "posix/base/runtime.h"
#include "posix/threads/clocks.h"
#include "posix/threads/handoffs.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

// While nobody waits.
constexpr Duration kUnanswered = 4s, kAnswered = 250ms, kFarthestTick = 1s;
// The program's clock runs on, so it would take clients whom a longer delay keeps waiting for silent.
constexpr Duration kLongestDelay = 100ms, kTimeToRespond = 20ms;
// What a thread needs to notice something. The turns keep a crowded host from using that time up.
constexpr Duration kMoment = 2ms;
constexpr int kTurnsInAMoment = 32;
constexpr Duration kLongestWork = 1500ms;  // on the CPU, of a thread that spins
constexpr Duration kLongestTurn =
    16ms;  // the rest of a longer one was the host's stall, and counts for nothing

// By then each thread whose wait ends within that time has had a turn.
Moment after_next_ticks(Duration within, bool counts_clients) {
  const Moment time = now();
  Moment last = counts_clients && next_alarm() <= time + within ? std::max(time, next_alarm()) : time;
  for (const Thread& thread : all_threads()) {
    if (thread.due() <= time + within && (counts_clients || !awaits(thread, Awaited::kClients)))
      last = std::max(last, thread.due());
  }
  return last + kMoment;
}

bool does_only_its_answer_wait(ConnectionId client) {
  return scratch().replied_to == client && !scratch().replied_to_several &&
         runtime::later_input() != runtime::Waiting::kClient;
}

}  // namespace

Deadline::Deadline() : quiet_end_(std::max(began_ + kAnswered, after_next_ticks(kFarthestTick, true))) {}

// A client cannot answer what it has not got, so the delay must not use up the time that it is given.
Deadline::~Deadline() {
  scratch().delays_clients = false;
  if (delays_since_ == kNever || time_ - delays_since_ <= kMoment) return;
  for (Thread& thread : all_threads()) {
    if (awaits(thread, Awaited::kClients) && thread.due() <= time_ + kTimeToRespond)
      thread.set(thread.due() + (time_ - delays_since_));
  }
}

void Deadline::update() {
  const Moment before = std::exchange(time_, now());
  if (const Duration stall = time_ - before - kLongestTurn; stall > 0ns) {
    began_ += stall;
    if (delays_since_ != kNever) delays_since_ += stall;
  }
  ++turns_;
  if (!work_began_ && does_a_spinner_work()) work_began_ = read_process_time();
  next_work_ = is_idle() ? next_alarm() : time_;
  if (scratch().has_unseen_input || input_seen_ == kNever) {
    input_seen_ = scratch().has_unseen_input ? kNever : time_;
    turns_ = 0;
  }
  if (delays_since_ == kNever) {
    if (!runtime::is_epoch_wanted() && runtime::later_input() != runtime::Waiting::kClient) return;
    delays_since_ = time_;
    next_ticks_ = after_next_ticks(kLongestDelay - kMoment, false);
  }
  scratch().delays_clients = scratch().followed_count != 0;
}

Moment Deadline::end_of_work(const Thread& followed, bool owes_answer) const {
  const Moment end = began_ + (owes_answer ? kUnanswered : kAnswered);
  if (delays_since_ == kNever || does_only_its_answer_wait(followed.client)) return end;
  return std::min(end, delays_since_ + kLongestDelay);
}

// Nothing shows that any other thread will go on with it, so each gets one chance.
bool Deadline::has_passed_for_others(Moment next_ticks) const {
  if (delays_since_ == kNever) return next_work_ >= quiet_end_;
  if (next_work_ >= delays_since_ + kLongestDelay) return true;
  return next_work_ >= next_ticks && (is_idle() || turns_ >= kTurnsInAMoment);
}

bool Deadline::has_passed_for(const Thread& followed, bool owes_answer) const {
  const Moment end = end_of_work(followed, owes_answer);
  const Moment goes_on_at = followed.state == Thread::State::kBlocked ? followed.due() : time_;
  if (goes_on_at < end) return false;
  return followed.state != Thread::State::kBlocked || followed.awaited == Awaited::kTime ||
         has_passed_for_others(next_ticks_);
}

// Many a thread naps between jobs of its own, so only one that spins may keep others waiting for long.
bool Deadline::has_passed_for_handoffs() const {
  if (work_began_) return read_process_time() >= *work_began_ + kLongestWork;
  return time_ >= (delays_since_ == kNever ? began_ + kLongestWork : delays_since_ + kLongestDelay);
}

// Much input gets no answer, so it waits for no tick, unless the program has yet to look for it.
bool Deadline::has_passed_for_input() const {
  if (delays_since_ == kNever) return next_work_ >= began_ + kAnswered;
  return has_passed_for_others(input_seen_ == kNever ? kNever
                                                     : std::max(delays_since_, input_seen_) + kMoment);
}

}  // namespace ccr::posix
