#include "net/loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <array>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/thread.h"

namespace ccr::net {
namespace {

constexpr size_t kLargeFlush = 16 * kKiB;
constexpr Duration kWatchAgainAfter = 50ms;

Fd own_or_throw(int fd) {
  if (fd < 0) throw std::system_error(errno, std::generic_category());
  return Fd(fd);
}

// By default the kernel may end a wait 50 microseconds late.
void sharpen_this_threads_timers() {
  [[maybe_unused]] thread_local const int once = ::prctl(PR_SET_TIMERSLACK, 1000UL);
}

timespec time_until(Time deadline) {
  const Time now = Clock::now();
  const Duration left = deadline > now ? deadline - now : 0ns;
  return {.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
}

}  // namespace

struct Mailbox::Queue {
  Fd wake;  // watched edge-triggered, so it is never read
  std::mutex mutex;
  std::vector<Task> tasks;
  bool open = true;
};

bool Mailbox::post(Task task) const {
  if (!queue_) return false;
  std::unique_lock lock(queue_->mutex);
  if (!queue_->open) return false;
  const bool first = queue_->tasks.empty();
  queue_->tasks.push_back(std::move(task));
  const std::shared_ptr<Queue> queue = first ? queue_ : nullptr;  // the task may free this Mailbox
  lock.unlock();
  if (queue) ::eventfd_write(queue->wake.get(), 1);
  return true;
}

void Mailbox::wake() const {
  if (queue_) ::eventfd_write(queue_->wake.get(), 1);
}

struct Watch::Entry {
  Loop& loop;
  int fd;
  uint32_t events;
  std::function<void(uint32_t)> callback;
  bool live = true;
  bool added = false;
  Timer retry{};

  bool control(int operation) {
    epoll_event event{.events = events, .data = {.ptr = this}};
    return ::epoll_ctl(loop.epoll_.get(), operation, fd, &event) == 0;
  }

  void add() {
    added = control(EPOLL_CTL_ADD);
    if (added) return;
    CCR_CHECK(errno == ENOSPC || errno == ENOMEM);
    note_shortage(errno == ENOSPC ? Resource::kWatches : Resource::kMemory,
                  "cannot watch a descriptor (fs.epoll.max_user_watches)");
    retry = loop.at(Clock::now() + kWatchAgainAfter, [this] { add(); });
  }
};

void Watch::set_events(uint32_t events) {
  if (std::exchange(entry_->events, events) != events && entry_->added)
    CCR_CHECK(entry_->control(EPOLL_CTL_MOD));
}

void Watch::Retire::operator()(Entry* entry) const {
  std::unique_ptr<Entry> owned(entry);
  ::epoll_ctl(entry->loop.epoll_.get(), EPOLL_CTL_DEL, entry->fd, nullptr);
  entry->live = false;
  entry->retry = {};
  if (entry->loop.dispatching_) entry->loop.retired_.push_back(std::move(owned));
}

struct Timer::Entry {
  Loop& loop;
  std::function<void()> callback;
  std::optional<std::multimap<Time, Entry*>::iterator> place;  // until it has run
};

void Timer::Cancel::operator()(Entry* entry) const {
  const std::unique_ptr<Entry> owned(entry);
  if (entry->place) entry->loop.timers_.erase(*entry->place);
}

Result<std::unique_ptr<Loop>> Loop::create() { return construct<Loop>(); }

Loop::Loop()
    : Loop(own_or_throw(::epoll_create1(EPOLL_CLOEXEC)),
           own_or_throw(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {}

Loop::Loop(Fd epoll, Fd wake) : epoll_(std::move(epoll)) {
  mailbox_.queue_ = std::make_shared<Mailbox::Queue>();
  mailbox_.queue_->wake = std::move(wake);
  mailbox_watch_ = watch(mailbox_.queue_->wake.get(), EPOLLIN | EPOLLET, [this](uint32_t) { run_tasks(); });
}

Loop::~Loop() {
  std::vector<Task> dropped;  // freed outside the lock, since a task's destructor may post
  const std::lock_guard lock(mailbox_.queue_->mutex);
  mailbox_.queue_->open = false;
  dropped.swap(mailbox_.queue_->tasks);
}

Watch Loop::watch(int fd, uint32_t events, std::function<void(uint32_t)> callback) {
  Watch watch;
  watch.entry_.reset(new Watch::Entry{*this, fd, events, std::move(callback)});
  watch.entry_->add();
  return watch;
}

Timer Loop::at(Time time, std::function<void()> callback) {
  Timer timer;
  timer.entry_.reset(new Timer::Entry{*this, std::move(callback)});
  timer.entry_->place = timers_.emplace(time, timer.entry_.get());
  return timer;
}

bool Loop::run_once(Time deadline) {
  CCR_CHECK(!dispatching_);
  sharpen_this_threads_timers();
  const bool made_room = flush() >= kLargeFlush;
  if (made_room) deadline = Time::min();
  if (!timers_.empty()) deadline = std::min(deadline, timers_.begin()->first);
  const bool had_events = wait_and_dispatch(deadline);
  const bool had_timers = run_timers();
  flush();
  return made_room || had_events || had_timers;
}

size_t Loop::flush() {
  size_t sent = 0;
  for (const auto& waiting : outputs_) {
    if (const auto output = waiting.lock()) sent += output->flush();
  }
  outputs_.clear();
  return sent;
}

bool Loop::wait_and_dispatch(Time deadline) {
  std::array<epoll_event, kEventsPerWait> events;
  const timespec timeout = time_until(deadline);
  const int count = ::epoll_pwait2(epoll_.get(), events.data(), events.size(),
                                   deadline == Time::max() ? nullptr : &timeout, nullptr);
  CCR_CHECK(count >= 0 || errno == EINTR);
  woke_at_ = Clock::now();
  dispatching_ = true;
  for (int i = 0; i < count; ++i) {
    const auto* entry = static_cast<Watch::Entry*>(events[i].data.ptr);
    if (entry->live) entry->callback(events[i].events);
  }
  dispatching_ = false;
  retired_.clear();
  return count > 0;
}

bool Loop::run_timers() {
  bool ran = false;
  while (!timers_.empty() && timers_.begin()->first <= woke_at_) {
    Timer::Entry* entry = timers_.begin()->second;
    timers_.erase(timers_.begin());
    entry->place.reset();
    const std::function<void()> callback = std::move(entry->callback);
    callback();
    ran = true;
  }
  return ran;
}

void Loop::run_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mailbox_.queue_->mutex);
    tasks.swap(mailbox_.queue_->tasks);
  }
  for (const Task& task : tasks) task();
}

}  // namespace ccr::net
