#include "posix/descriptors/events.h"

#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/threads/clocks.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

constexpr int kUsualFlags = O_NONBLOCK | O_CLOEXEC;

template <typename T>
long deliver(const T& value, Buffer to) {
  std::memcpy(to.data(), &value, sizeof value);
  return sizeof value;
}

class EventFile final : public File {
 public:
  EventFile(uint64_t count, bool is_semaphore) : count_(count), is_semaphore_(is_semaphore) {}

  long read(Buffer to, Peek /*peek*/) override {
    if (to.size() < sizeof count_) return -EINVAL;
    if (count_ == 0) return -EAGAIN;
    const uint64_t taken = is_semaphore_ ? 1 : count_;
    count_ -= taken;
    changed(kWritable);
    return deliver(taken, to);
  }
  long write(ByteView bytes) override {
    uint64_t added = UINT64_MAX;
    if (bytes.size() >= sizeof added) std::memcpy(&added, bytes.data(), sizeof added);
    if (added > kMost) return -EINVAL;
    if (added > kMost - count_) return -EAGAIN;
    count_ += added;
    changed(kReadable);
    return sizeof added;
  }
  uint32_t events() const override {
    return (count_ != 0 ? kReadable : 0) | (count_ < kMost ? kWritable : 0);
  }

 private:
  static constexpr uint64_t kMost = UINT64_MAX - 1;

  uint64_t count_;
  bool is_semaphore_;
};

class TimerFile final : public File, public IntervalTimer {
 public:
  static constexpr Kind kKind = Kind::kTimer;

  explicit TimerFile(clockid_t clock) : File(kKind), IntervalTimer(clock) { all_.push_back(*this); }
  ~TimerFile() override { all_.erase(*this); }

  static void update_all() {
    if (all_.empty()) return;
    const Moment time = now();
    if (next_alarm() > time) return;
    for (TimerFile& file : all_) file.catch_up(time);
  }

  long read(Buffer to, Peek /*peek*/) override {
    if (to.size() < sizeof expired) return -EINVAL;
    catch_up(now());
    return expired == 0 ? -EAGAIN : deliver(std::exchange(expired, 0), to);
  }
  uint32_t events() const override { return expired != 0 ? kReadable : 0; }

  uint64_t expired = 0;

 private:
  void expire(uint64_t times) override {
    expired += times;
    changed(kReadable);
  }

  Link<TimerFile> link_;
  static inline constinit List<TimerFile, &TimerFile::link_> all_;
};

class SignalFile final : public File {
 public:
  static constexpr Kind kKind = Kind::kSignals;

  explicit SignalFile(SignalSet set) : File(kKind), wanted(set) {
    all_.push_back(*this);
    watch_signals([] {
      for (const SignalFile& file : all_) file.changed(kReadable);
    });
  }
  ~SignalFile() override { all_.erase(*this); }

  long read(Buffer to, Peek /*peek*/) override {
    if (to.size() < sizeof(signalfd_siginfo)) return -EINVAL;
    long done = 0;
    while (to.size() - done >= sizeof(signalfd_siginfo) && events() != 0)
      done += deliver(record_of(*take_signal(wanted)), to.subspan(done));
    return done != 0 ? done : -EAGAIN;
  }
  uint32_t events() const override { return (pending_signals() & wanted) != 0 ? kReadable : 0; }

  SignalSet wanted;

 private:
  static signalfd_siginfo record_of(const siginfo_t& info) {
    signalfd_siginfo record{};
    record.ssi_signo = info.si_signo;
    record.ssi_code = info.si_code;
    (info.si_code == SI_TIMER ? record.ssi_tid : record.ssi_pid) = info.si_pid;
    (info.si_code == SI_TIMER ? record.ssi_overrun : record.ssi_uid) = info.si_uid;
    record.ssi_int = info.si_value.sival_int;
    record.ssi_ptr = reinterpret_cast<uintptr_t>(info.si_value.sival_ptr);
    return record;
  }

  Link<SignalFile> link_;
  static inline constinit List<SignalFile, &SignalFile::link_> all_;
};

long create_event_file(unsigned count, int flags) {
  if ((flags & ~(kUsualFlags | EFD_SEMAPHORE)) != 0) return -EINVAL;
  return install(make<EventFile>(count, (flags & EFD_SEMAPHORE) != 0), flags);
}

long create_timer_file(clockid_t clock, int flags) {
  return !origin_of(clock) || (flags & ~kUsualFlags) != 0 ? -EINVAL : install(make<TimerFile>(clock), flags);
}

long set_timer_file(int fd, int flags, const itimerspec* wish, itimerspec* former) {
  TimerFile* const timer = as<TimerFile>(file_of(fd));
  if (timer == nullptr) return wrong_kind(fd, EINVAL);
  const long result = timer->change(*wish, (flags & TFD_TIMER_ABSTIME) != 0, former);
  if (result == 0) timer->expired = 0;
  return result;
}

long get_timer_file(int fd, itimerspec* setting) {
  TimerFile* const timer = as<TimerFile>(file_of(fd));
  if (timer == nullptr) return wrong_kind(fd, EINVAL);
  timer->catch_up(now());
  *setting = timer->setting();
  return 0;
}

long set_signal_file(int fd, const SignalSet* set, size_t /*size*/, int flags) {
  if ((flags & ~kUsualFlags) != 0) return -EINVAL;
  if (fd == -1) return install(make<SignalFile>(*set), flags);
  SignalFile* const file = as<SignalFile>(file_of(fd));
  if (file == nullptr) return wrong_kind(fd, EINVAL);
  file->wanted = *set;
  file->changed();
  return fd;
}

}  // namespace

void update_timer_files() { TimerFile::update_all(); }

void define_event_calls() {
  define(SYS_eventfd2, create_event_file);
  define(SYS_eventfd, [](unsigned count) { return create_event_file(count, 0); });
  define(SYS_timerfd_create, create_timer_file);
  define(SYS_timerfd_settime, set_timer_file);
  define(SYS_timerfd_gettime, get_timer_file);
  define(SYS_signalfd4, set_signal_file);
}

}  // namespace ccr::posix
