#include "net/pollers.h"

#include <pthread.h>

#include "base/core_seeker.h"
#include "base/hash.h"
#include "base/heap.h"
#include "base/priority.h"
#include "base/stop.h"
#include "base/thread.h"

namespace ccr::net {
namespace {

using Level = pacing::Crowding::Level;

constexpr Duration kMeasureInterval = 50ms;  // five of the kernel's units
// A measurement may take a millisecond, which is dear just when cores are short and nobody can poll.
constexpr Duration kBusyMeasureInterval = 250ms;
constexpr double kBusyAbove = 0.7;
constexpr Duration kAskAgainAfter = 20ms;
constexpr Duration kHeldUpAfter = 20ms;

}  // namespace

// One loop's time with one poller. Whoever moves it out of kWaiting owns the loop, and the next two fields.
struct Pollers::Ride {
  enum class State : uint8_t { kWaiting, kInTurn, kOver };

  Loop& loop;
  const Step& step;
  std::optional<Next> next;
  Time worked;
  std::atomic<State> state = State::kWaiting;
  std::atomic<Time> visited = worked;
  std::atomic<bool> must_leave = false;
  std::mutex mutex{};
  std::condition_variable ended{};

  bool take(State as) {
    State waiting = State::kWaiting;
    return state.compare_exchange_strong(waiting, as);
  }

  // `guest` is the ride whose guest polls, if any. Returns whether there was work.
  bool visit(const Ride*& guest) {
    if (!take(State::kInTurn)) return false;
    const bool has_events = loop.run_once(Time::min());
    const Time now = loop.woke_at();
    if (has_events) worked = now;
    const bool has_work = has_events || now >= next->due;
    if (has_work) {
      if (guest == nullptr || guest == this) guest = next->wish == Polling::kWithGuest ? this : nullptr;
      next = step(guest == this ? Polling::kWithGuest : Polling::kYes);
    }
    visited.store(now, std::memory_order_relaxed);
    const bool stays =
        next && next->wish != Polling::kNo && now - worked < pacing::kPollAfterWork && !must_leave;
    if (stays) {
      state = State::kWaiting;
    } else {
      const std::lock_guard lock(mutex);
      state = State::kOver;
      ended.notify_one();
    }
    return has_work;
  }
};

// All but the atomics is under the mutex.
struct Pollers::Poller {
  std::vector<std::shared_ptr<Ride>> rides;
  std::atomic<bool> has_news = false;
  std::atomic<Time> last_round;
  Level level = Level::kRoomy;
  std::jthread thread;
};

Pollers::Pollers(Watcher watcher)
    : Pollers(
          count_usable_cores(), [use = std::make_shared<CoreUse>()] { return use->since_last_call(); },
          watcher) {}

Pollers::Pollers(size_t cores, MeasureCores measure, Watcher watcher)
    : measure_(std::move(measure)), ration_(cores, random_id()) {
  if (watcher == Watcher::kOwnThread) watcher_ = std::jthread(std::bind_front(&Pollers::keep_watching, this));
}

Pollers::~Pollers() {
  watcher_ = {};
  for (Poller& poller : pollers_) poller.thread = {};
}

void Pollers::run(Loop& loop, const Step& step) {
  pool_this_threads_buffers();
  pacing::Traffic traffic;
  CoreSeeker seeker;
  Boost boost;
  Time next_request{};
  ++loops_;
  for (std::optional<Next> next = Next{Time::min()}; next;) {
    if (loop.run_once(next->due)) traffic.on_work(loop.woke_at());
    next = step(Polling::kNo);
    boost.set(next ? next->boost : 0);
    if (traffic.is_thick() || !has_crowd()) seeker.step(loop.woke_at());  // hundreds would only swap places
    if (!next || !traffic.is_thick() || loop.woke_at() < next_request) continue;
    next_request = loop.woke_at() + kAskAgainAfter;
    keep_measuring();
    if (next->wish == Polling::kNo) continue;
    const auto ride = std::make_shared<Ride>(loop, step, next, Clock::now());
    if (!board(ride)) continue;
    await_end(*ride);
    next = ride->next;
    if (next) next->due = std::min(next->due, Clock::now());  // so that it learns of the change
    if (ride->must_leave) next_request = Clock::now() + kAskAgainAfter;
  }
  --loops_;
}

double Pollers::core_use() {
  keep_measuring();
  return core_use_;
}

void Pollers::keep_measuring() {
  if (is_wanted_ || is_wanted_.exchange(true)) return;
  const std::lock_guard lock(mutex_);
  changed_.notify_all();
}

bool Pollers::board(const std::shared_ptr<Ride>& ride) {
  const std::unique_lock lock(mutex_, std::try_to_lock);  // no loop waits for a thread to be started
  Poller* poller = lock ? choose_poller() : nullptr;
  if (poller == nullptr) return false;
  poller->rides.push_back(ride);
  poller->has_news = true;
  if (poller->rides.size() > 1) return true;
  poller->last_round = ride->worked;
  changed_.notify_all();
  return true;
}

size_t Pollers::count_in_use() const {
  return std::ranges::count_if(pollers_, [](const Poller& poller) { return !poller.rides.empty(); });
}

Pollers::Poller* Pollers::choose_poller() {
  const bool may_open = count_in_use() < ration_.allowed();
  Poller* best = nullptr;
  for (Poller& poller : pollers_) {
    if (poller.rides.empty()
            ? !may_open
            : poller.level == Level::kCrowded || Clock::now() - poller.last_round.load() > kHeldUpAfter / 4)
      continue;
    if (best == nullptr || poller.rides.size() < best->rides.size()) best = &poller;
  }
  wants_more_ |= best == nullptr;
  return best;
}

void Pollers::await_end(Ride& ride) {
  std::unique_lock lock(ride.mutex);
  while (!ride.ended.wait_for(lock, kHeldUpAfter / 2, [&] { return ride.state == Ride::State::kOver; })) {
    if (Clock::now() - ride.visited.load() > kHeldUpAfter / 2 && ride.take(Ride::State::kOver)) {
      ride.must_leave = true;
      return;
    }
  }
}

void Pollers::poll(Poller& poller, const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "poller");
  pool_this_threads_buffers();
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !poller.rides.empty(); })) {
    pacing::Crowding crowding;
    const Ride* guest = nullptr;
    for (Time now = Clock::now(); !poller.rides.empty();) {
      const std::vector<std::shared_ptr<Ride>> rides = poller.rides;
      poller.has_news = false;
      lock.unlock();
      std::optional<Level> level;
      bool has_stalled = false;
      while (!level && !poller.has_news) {
        bool worked = false;
        for (const std::shared_ptr<Ride>& ride : rides) {
          worked |= ride->visit(guest);
          if (ride->state == Ride::State::kOver) poller.has_news = true;
        }
        if (!worked) std::this_thread::yield();  // whatever was woken on this core goes first
        const Time began = std::exchange(now, Clock::now());
        poller.last_round.store(now, std::memory_order_relaxed);
        has_stalled |= now - began > kHeldUpAfter;
        level = crowding.on_round(began, now, rides.size());
      }
      lock.lock();
      if (has_stalled) ration_.on_stall(now);
      std::erase_if(poller.rides, [&](const std::shared_ptr<Ride>& ride) {
        const bool is_over = ride->state == Ride::State::kOver;
        if (is_over && guest == ride.get()) guest = nullptr;
        return is_over;
      });
      review(poller, level);
    }
    poller.level = Level::kRoomy;
  }
}

// Sends loops away if this poller is one too many, or if they would do better elsewhere.
void Pollers::review(Poller& poller, std::optional<Level> level) {
  if (poller.rides.empty()) return;
  const auto is_staying = [](const Poller& one) {
    return !one.rides.empty() && !one.rides.front()->must_leave;
  };
  const auto staying = static_cast<size_t>(std::ranges::count_if(pollers_, is_staying));
  if (staying > ration_.allowed()) {
    for (const std::shared_ptr<Ride>& ride : poller.rides) ride->must_leave = true;
  }
  if (!level) return;
  poller.level = *level;
  if (*level == Level::kRoomy || poller.rides.size() == 1) return;
  wants_more_ = true;
  const auto has_fewer = [&](const Poller& other) {
    return other.rides.empty() ? staying < ration_.allowed() : other.rides.size() + 1 < poller.rides.size();
  };
  if (*level == Level::kCrowded || std::ranges::any_of(pollers_, has_fewer))
    poller.rides.back()->must_leave = true;
}

void Pollers::keep_watching(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "cores");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return is_wanted_.load(); })) {
    lock.unlock();
    watch_cores(stop);
    if (stop.stop_requested()) return;
    lock.lock();
  }
}

void Pollers::watch_cores(const std::stop_token& stop) {
  std::ignore = measure_();
  Duration interval = kMeasureInterval;
  do {
    if (!sleep_unless_stopped(interval, stop)) return;
    core_use_ = measure_();
    const std::lock_guard held(mutex_);
    if (count_in_use() > 0) is_wanted_ = true;
    ration_.update(core_use_, count_in_use(), std::exchange(wants_more_, false), Clock::now());
    interval = core_use_ > kBusyAbove && ration_.allowed() == 0 ? kBusyMeasureInterval : kMeasureInterval;
    if (pollers_.size() >= ration_.allowed()) continue;
    Poller& poller = pollers_.emplace_back();
    if (auto thread = start_thread([this, &poller](const std::stop_token& end) { poll(poller, end); })) {
      poller.thread = std::move(*thread);
    } else {
      pollers_.pop_back();
    }
  } while (is_wanted_.exchange(false));
}

}  // namespace ccr::net
