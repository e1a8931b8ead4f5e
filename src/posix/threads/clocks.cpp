#include "posix/threads/clocks.h"

#include <sys/resource.h>
#include <sys/times.h>

#include "posix/base/calls.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

constexpr Duration kFirstUptime = 24h;  // programs take a time near 0 for "just now"
constexpr Duration kClockTick = 10ms;

constinit Moment boot{};
constinit Duration process_time{};

// clock_getcpuclockid and pthread_getcpuclockid make the negative ones.
std::optional<Duration> read_cpu_clock(clockid_t clock) {
  constexpr int kOfThread = 4;
  if (clock == CLOCK_THREAD_CPUTIME_ID) return time_run(current_thread());
  if (clock == CLOCK_PROCESS_CPUTIME_ID || (clock < 0 && (clock & kOfThread) == 0))
    return read_process_time();
  if (clock >= 0) return std::nullopt;
  const int id = ~(clock >> 3);
  Thread* const thread = id == 0 ? &current_thread() : find_thread(id);
  return thread != nullptr ? std::optional(time_run(*thread)) : std::nullopt;
}

Moment read_time() {
  const Moment time = now();
  note_time(time);
  return time;
}

long get_time(clockid_t clock, timespec* time) {
  const std::optional<Moment> origin = origin_of(clock);
  const std::optional<Duration> reading = origin ? read_time() - *origin : read_cpu_clock(clock);
  if (!reading) return -EINVAL;
  *time = as_timespec(*reading);
  return 0;
}

long get_resolution(clockid_t clock, timespec* resolution) {
  if (!origin_of(clock) && !read_cpu_clock(clock)) return -EINVAL;
  if (resolution != nullptr) *resolution = as_timespec(1ns);
  return 0;
}

long get_time_of_day(timeval* time, struct timezone* zone) {
  if (time != nullptr) *time = as_timeval(read_time());
  if (zone != nullptr) *zone = {};
  return 0;
}

long get_seconds(time_t* copy) {
  const time_t seconds = read_time() / 1s;
  if (copy != nullptr) *copy = seconds;
  return seconds;
}

long sleep_on(clockid_t clock, int flags, const timespec* wish, timespec* left) {
  const std::optional<Moment> origin = origin_of(clock);
  if (!origin) return refuse_variant(EINVAL, clock);
  if (!is_valid(*wish)) return -EINVAL;
  const bool is_absolute = (flags & TIMER_ABSTIME) != 0;
  const Moment end = (is_absolute ? *origin : now()) + length_of(*wish);
  long result = 0;
  while (result == 0) result = block(end, Awaited::kTime);
  if (result == -ETIMEDOUT) return 0;
  if (left != nullptr && !is_absolute) *left = as_timespec(until(end));
  return result;
}

long get_usage(int whose, rusage* usage) {
  if (whose != RUSAGE_SELF && whose != RUSAGE_THREAD && whose != RUSAGE_CHILDREN) return -EINVAL;
  *usage = {};
  if (whose == RUSAGE_CHILDREN) return 0;
  usage->ru_utime = as_timeval(whose == RUSAGE_SELF ? read_process_time() : time_run(current_thread()));
  return 0;
}

long get_ticks(tms* used) {
  if (used != nullptr) *used = {.tms_utime = read_process_time() / kClockTick};
  return (read_time() - *origin_of(CLOCK_MONOTONIC)) / kClockTick;
}

}  // namespace

Duration read_process_time() {
  const Duration counted = guest::read_clock(CLOCK_THREAD_CPUTIME_ID);
  return process_time += counted - std::exchange(scratch().cpu_time_counted, counted);
}

std::optional<Moment> origin_of(clockid_t clock) {
  switch (clock) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_TAI:
      return 0ns;
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_BOOTTIME:
      if (boot == 0ns) boot = now() - kFirstUptime;
      return boot;
    default:
      return std::nullopt;
  }
}

itimerspec IntervalTimer::setting() const {
  return {as_timespec(interval_), as_timespec(due() == kNever ? 0ns : std::max<Duration>(until(due()), 1us))};
}

long IntervalTimer::change(const itimerspec& wish, bool is_absolute, itimerspec* former) {
  if (!is_valid(wish.it_value) || !is_valid(wish.it_interval)) return -EINVAL;
  const Duration first = length_of(wish.it_value), interval = length_of(wish.it_interval);
  if (former != nullptr) *former = setting();
  interval_ = interval;
  set(first == 0ns ? kNever : (is_absolute ? *origin_of(clock_) : now()) + first);
  return 0;
}

void IntervalTimer::catch_up(Moment time) {
  const Moment was_due = due();
  if (was_due > time) return;
  set(kNever);
  ring(was_due);
}

void IntervalTimer::ring(Moment due) {
  const int64_t times = interval_ == 0ns ? 1 : (now() - due) / interval_ + 1;
  if (interval_ != 0ns) set(due + times * interval_);
  expire(times);
}

void define_clock_calls() {
  define(SYS_clock_gettime, get_time);
  define(SYS_clock_getres, get_resolution);
  define(SYS_gettimeofday, get_time_of_day);
  define(SYS_time, get_seconds);
  define(SYS_clock_nanosleep, sleep_on);
  define(SYS_nanosleep,
         [](const timespec* wish, timespec* left) { return sleep_on(CLOCK_MONOTONIC, 0, wish, left); });
  define(SYS_getrusage, get_usage);
  define(SYS_times, get_ticks);
}

}  // namespace ccr::posix
