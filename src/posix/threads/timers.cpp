// Timers that raise a signal: alarm, setitimer and timer_create.
#include "posix/base/calls.h"
#include "posix/fork/child.h"
#include "posix/threads/clocks.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

class AlarmTimer final : public IntervalTimer {
 public:
  AlarmTimer() : IntervalTimer(CLOCK_MONOTONIC) {}

 private:
  void expire(uint64_t /*times*/) override { send_signal(make_signal(SIGALRM, SI_KERNEL)); }
};

class SignalTimer final : public IntervalTimer {
 public:
  SignalTimer(clockid_t clock, int id, const sigevent& event)
      : IntervalTimer(clock), id_(id), event_(event) {}
  int overruns() const { return overruns_; }

 private:
  // It has at most one signal pending, which counts the rest.
  void expire(uint64_t times) override {
    const auto bounded = [](uint64_t count) {
      return static_cast<int>(std::min<uint64_t>(count, INT32_MAX));
    };
    if (event_.sigev_notify == SIGEV_NONE) return;
    if (siginfo_t* pending = find_pending_of_timer(id_)) {
      overruns_ = pending->si_overrun = bounded(pending->si_overrun + times);
      return;
    }
    siginfo_t info{.si_signo = event_.sigev_signo, .si_code = SI_TIMER};
    info.si_timerid = id_;
    info.si_overrun = overruns_ = bounded(times - 1);
    info.si_value = event_.sigev_value;
    if (event_.sigev_notify != SIGEV_THREAD_ID) {
      send_signal(info);
    } else if (Thread* thread = find_thread(event_._sigev_un._tid)) {
      send_signal(info, thread);
    }
  }

  int id_;
  sigevent event_;
  int overruns_ = 0;
};

constinit Lazy<AlarmTimer> own_alarm;
constinit Lazy<Map<int, SignalTimer>> timers;
int next_id;

IntervalTimer& alarm_timer() { return childs_alarm() != nullptr ? *childs_alarm() : *own_alarm; }

itimerval in_microseconds(const itimerspec& setting) {
  return {as_timeval(length_of(setting.it_interval)), as_timeval(length_of(setting.it_value))};
}

long set_alarm_timer(int which, const itimerval* wish, itimerval* former) {
  if (which != ITIMER_REAL) return refuse_variant(EINVAL, which);
  const itimerval setting = wish != nullptr ? *wish : itimerval{};
  if (former != nullptr) *former = in_microseconds(alarm_timer().setting());
  return alarm_timer().change({as_timespec(setting.it_interval), as_timespec(setting.it_value)}, false,
                              nullptr);
}

long get_alarm_timer(int which, itimerval* setting) {
  if (which != ITIMER_REAL) return refuse_variant(EINVAL, which);
  alarm_timer().catch_up(now());
  *setting = in_microseconds(alarm_timer().setting());
  return 0;
}

long set_alarm(unsigned seconds) {
  itimerspec former{};
  alarm_timer().change({.it_value = {seconds, 0}}, false, &former);
  const Duration left = length_of(former.it_value);
  return left == 0ns ? 0 : std::max<long>((left + 500ms) / 1s, 1);
}

long create_timer(clockid_t clock, const sigevent* wish, int* id) {
  if (!origin_of(clock)) return refuse_variant(EINVAL, clock);
  if (!has_room()) return -EAGAIN;
  while (timers->contains(next_id)) next_id = (next_id + 1) % INT32_MAX;
  const sigevent event = wish != nullptr ? *wish : sigevent{{next_id}, SIGALRM, SIGEV_SIGNAL};
  if (event.sigev_notify != SIGEV_NONE && !is_signal(event.sigev_signo)) return -EINVAL;
  timers->try_emplace(next_id, clock, next_id, event);
  *id = std::exchange(next_id, (next_id + 1) % INT32_MAX);
  return 0;
}

template <typename Use>
long with_timer(int id, Use use) {
  const auto found = timers->find(id);
  return found != timers->end() ? use(found->second) : -EINVAL;
}

}  // namespace

void define_timer_calls() {
  define(SYS_alarm, set_alarm);
  define(SYS_setitimer, set_alarm_timer);
  define(SYS_getitimer, get_alarm_timer);
  define(SYS_timer_create, create_timer);
  define(SYS_timer_delete, [](int id) { return timers->erase(id) != 0 ? 0 : -EINVAL; });
  define(SYS_timer_settime, [](int id, int flags, const itimerspec* wish, itimerspec* former) {
    return with_timer(id,
                      [=](SignalTimer& timer) { return timer.change(*wish, flags & TIMER_ABSTIME, former); });
  });
  define(SYS_timer_gettime, [](int id, itimerspec* setting) {
    return with_timer(id, [=](SignalTimer& timer) {
      timer.catch_up(now());
      return *setting = timer.setting(), 0;
    });
  });
  define(SYS_timer_getoverrun,
         [](int id) { return with_timer(id, [](SignalTimer& timer) { return timer.overruns(); }); });
}

}  // namespace ccr::posix
