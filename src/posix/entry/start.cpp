#include "posix/entry/start.h"

#include "posix/base/calls.h"
#include "posix/entry/environment.h"
#include "posix/files/first_files.h"
#include "posix/memory/mappings.h"
#include "posix/sockets/client_stream.h"
#include "posix/sockets/ports.h"
#include "posix/threads/ending.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

// For how long a program that listens may go on loading, before it counts as started all the same.
constexpr Duration kLoadingBesideOthers = 1s, kLoadingBetweenPolls = 3s;
constexpr Duration kLongestBuilding = 20s;  // for which more memory counts as progress, after its last read

// To listen as it starts gives a thread a request. One that never waits must at least look for clients.
bool is_listener_busy(Duration listened) {
  if (!has_open_requests() || (listened > kLoadingBesideOthers && can_others_serve())) return false;
  for (const Thread& thread : all_threads()) {
    if (thread.looks != 0 && listened > kLoadingBetweenPolls) return false;
  }
  return true;
}

// No peer hears of a dial before the start is over, but the program's clock runs.
class DialWatch {
 public:
  void note_slice() {
    held_since_ = ClientStream::does_any_await_peer() ? std::min(held_since_, now()) : kNever;
    const Duration held = now() - std::min(held_since_, now());
    may_time_out_ |= held > kHarmlessHold && until(next_alarm()) < held;
  }
  bool may_time_out() const { return may_time_out_; }  // the start has used up half of some timeout

 private:
  static constexpr Duration kHarmlessHold = 250ms;

  Moment held_since_ = kNever;
  bool may_time_out_ = false;
};

void run_until_it_listens_or_waits(DialWatch& dials) {
  Moment listens_since = kNever;
  do {
    ring_due_alarms();
    run_ready_threads();
    run_busy_thread();
    scratch().has_listened = has_listener();
    dials.note_slice();
    listens_since = has_listener() ? std::min(listens_since, now()) : kNever;
  } while (!is_idle() && (!has_listener() || is_listener_busy(now() - listens_since)));
}

bool has_loaded_nothing() { return load_progress().files != 0 && load_progress().reads == 0; }
bool has_loaded_all() { return load_progress().loaded == load_progress().files; }
bool has_yet_to_listen() { return load_progress().must_listen && !has_listener(); }

// A thread that is stuck in a dial may go on to load. That it has read every file clears it only if another
// is there for clients, since what is read may not be used yet.
bool may_load_after_dial() {
  const size_t dials = ClientStream::count_blocking_dials();
  if (dials == 0 || !has_loaded_all()) return dials != 0;
  size_t on_sockets = 0;
  for (const Thread& thread : all_threads())
    on_sockets += thread.state == Thread::State::kBlocked && thread.awaited == Awaited::kClients ? 1 : 0;
  return load_progress().must_listen && is_idle() && on_sockets <= dials;
}

// When the next thread goes on with no input. An event loop's timers count only until it listens and has
// read something, since every server has some.
Moment next_wakeup() {
  if (!has_listener() || has_loaded_nothing()) return next_alarm();
  Moment first = kNever;
  for (const Thread& thread : all_threads())
    first = awaits(thread, Awaited::kClients) ? first : std::min(first, thread.due());
  return first;
}

// To watch the clock is no proof of a wait: a load may do so for each record.
bool does_any_thread_compute() {
  for (const Thread& thread : all_threads()) {
    if (thread.state == Thread::State::kRunnable && thread.habits.wait_score == 0) return true;
  }
  return false;
}

bool does_any_sleep_end_by(Moment limit) {
  for (const Thread& thread : all_threads()) {
    if (awaits(thread, Awaited::kTime) && thread.due() <= limit) return true;
  }
  return false;
}

// A log's growth is no load. Each of its pages also has a small record.
size_t free_but_for_files() {
  return runtime::free_bytes() + Contents::stored_bytes_of_all() + Contents::stored_bytes_of_all() / 32;
}

// Whether a load gets on. A server may sleep, spin or compute for good, and its clients wait meanwhile.
class LoadWatch {
 public:
  void note_slice() {
    works_ = does_any_thread_compute();
    work_score_ = std::clamp(work_score_ + (works_ ? 1 : -1), 0, 4 * kSlicesOfSureWork);
    if (std::exchange(reads_, load_progress().reads) != load_progress().reads)
      last_progress_ = last_read_ = now();
    const bool has_grown = free_but_for_files() < least_free_;
    least_free_ = std::min(least_free_, free_but_for_files());
    if (has_grown && now() < last_read_ + kLongestBuilding) last_progress_ = now();
    if (work_score_ < kSlicesOfSureWork && !has_grown) return;
    works_ = true;
    last_work_ = now();
  }

  bool works() const { return works_; }
  Moment limit() const {
    if (works_ || has_yet_to_listen()) return last_progress_ + (has_loaded_all() ? 3s : 10s);
    return std::max(last_progress_, last_work_) + quiet_time();
  }

 private:
  static constexpr int kSlicesOfSureWork = 16;  // one slice may be misjudged, either way

  static Duration quiet_time() {
    if (has_loaded_all() || (!is_idle() && ClientStream::does_any_await_peer())) return 100ms;
    return has_loaded_nothing() ? 3s : 1s;
  }

  Moment last_read_ = now(), last_progress_ = last_read_, last_work_ = last_read_;
  size_t least_free_ = free_but_for_files();
  uint64_t reads_ = load_progress().reads;
  int work_score_ = 0;
  bool works_ = does_any_thread_compute();
};

void doubt(channel::UnfinishedStart why) { report(Reason::kSetback, static_cast<uint32_t>(why)); }

// Until every thread has waited. What cannot be waited for is a doubt, which the host weighs.
void await_load(DialWatch& dials) {
  LoadWatch load;
  for (; (!is_idle() || next_wakeup() <= load.limit()) && now() < load.limit(); load.note_slice()) {
    if (!ClientStream::does_any_await_peer()) {
      run_without_input();
    } else if (!is_idle()) {  // with no alarms, since a peer cannot answer yet
      run_ready_threads();
      run_busy_thread();
    } else {
      break;
    }
    scratch().has_listened = has_listener();
    dials.note_slice();
  }
  const bool awaits_peer = ClientStream::does_any_await_peer();
  const bool may_go_on = !is_idle() || next_wakeup() != kNever || awaits_peer;
  if (dials.may_time_out()) doubt(channel::UnfinishedStart::kHasNotListened);
  if (load_progress().files == 0 || !may_go_on) return;
  const bool is_sleep_cut_short = awaits_peer && !has_loaded_all() && does_any_sleep_end_by(load.limit());
  if (has_loaded_nothing()) {
    doubt(channel::UnfinishedStart::kHasReadNothing);
  } else if (has_yet_to_listen() || may_load_after_dial() || is_sleep_cut_short) {
    doubt(channel::UnfinishedStart::kHasNotListened);
  } else if (load.works() && now() >= load.limit()) {
    doubt(channel::UnfinishedStart::kComputes);
  }
}

}  // namespace

void start_program(Start start) {
  import_lent_files();
  import_environment();
  DialWatch dials;
  run_until_it_listens_or_waits(dials);
  if (start == Start::kRestart) await_load(dials);
  end_all_requests();
  drop_ready_mappings();
  note_started();
  Contents::show_room();
  schedule_next_turn();
}

}  // namespace ccr::posix
