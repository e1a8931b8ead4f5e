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

void run_until_it_listens_or_waits() {
  Moment listens_since = kNever;
  do {
    ring_due_alarms();
    run_ready_threads();
    run_busy_thread();
    scratch().has_listened = has_listener();
    listens_since = has_listener() ? std::min(listens_since, now()) : kNever;
  } while (!is_idle() && (!has_listener() || is_listener_busy(now() - listens_since)));
}

// What may go on with no input, from the least to the most.
enum class Activity : uint8_t { kNone, kBidesItsTime, kWorks };

// Once it listens, a wait for something else that has a timeout is an event loop's or a worker's.
Activity activity_of_threads() {
  Activity most = !has_listener() && next_alarm() != kNever ? Activity::kBidesItsTime : Activity::kNone;
  for (const Thread& thread : all_threads()) {
    const bool runs = thread.state == Thread::State::kRunnable;
    if (runs && thread.habits.spin_score == 0) return Activity::kWorks;
    if (runs || (thread.state == Thread::State::kBlocked && thread.awaited == Awaited::kTime))
      most = Activity::kBidesItsTime;
  }
  return most;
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

// Since it last got further in a file that it was left, or took more memory as it worked. A server may sleep,
// spin or compute for good, and its clients wait meanwhile.
Duration patience_with(Activity activity) {
  if (activity == Activity::kWorks || has_yet_to_listen()) return has_loaded_all() ? 3s : 10s;
  return has_loaded_nothing() ? 3s : has_loaded_all() ? 100ms : 1s;
}

void doubt(channel::UnfinishedStart why) { report(Reason::kSetback, static_cast<uint32_t>(why)); }

// Until every thread has waited. What cannot be waited for is a doubt, which the host weighs.
void await_load() {
  Moment last_read = now(), last_progress = last_read;
  size_t least_free = runtime::free_bytes();
  uint64_t reads = load_progress().reads;
  Activity activity = activity_of_threads();
  for (; activity != Activity::kNone; activity = activity_of_threads()) {
    const Moment limit = last_progress + patience_with(activity);
    if (now() >= limit || (is_idle() && next_alarm() > limit)) break;
    if (!ClientStream::does_any_await_peer()) {
      run_without_input();
    } else if (activity == Activity::kWorks) {  // with no alarms, since a peer cannot answer yet
      run_ready_threads();
      run_busy_thread();
    } else {
      break;
    }
    scratch().has_listened = has_listener();
    if (std::exchange(reads, load_progress().reads) != load_progress().reads)
      last_progress = last_read = now();
    if (runtime::free_bytes() >= least_free) continue;
    least_free = runtime::free_bytes();
    if (activity == Activity::kWorks && now() < last_read + kLongestBuilding) last_progress = now();
  }
  if (load_progress().files == 0 || (activity == Activity::kNone && !ClientStream::does_any_await_peer()))
    return;
  if (has_loaded_nothing()) {
    doubt(channel::UnfinishedStart::kHasReadNothing);
  } else if (has_yet_to_listen() || may_load_after_dial()) {
    doubt(channel::UnfinishedStart::kHasNotListened);
  } else if (activity == Activity::kWorks && !has_loaded_all()) {
    doubt(channel::UnfinishedStart::kComputes);
  }
}

}  // namespace

void start_program(Start start) {
  import_lent_files();
  import_environment();
  run_until_it_listens_or_waits();
  if (start == Start::kRestart) await_load();
  end_all_requests();
  drop_ready_mappings();
  note_started();
  Contents::show_room();
  schedule_next_turn();
}

}  // namespace ccr::posix
