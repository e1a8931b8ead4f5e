#include "host/chores.h"

#include <algorithm>

namespace ccr::host {

struct Chores::Entry {
  explicit Entry(Chore given) : chore(std::move(given)) {}

  void rest() { due = Clock::now() + chore.rest - kTick / 2; }

  bool claim() {
    const std::lock_guard lock(mutex);
    rest();
    if (stop.stop_requested() || !chore.is_wanted()) return false;
    due = Time::max();
    return true;
  }

  void step() {
    const std::lock_guard lock(mutex);
    if (!stop.stop_requested()) chore.step(stop.get_token());
    rest();
  }

  const Chore chore;
  std::stop_source stop;
  std::mutex mutex;
  std::atomic<Time> due{};  // never, during a step
};

void Chores::End::operator()(Entry* entry) const {
  entry->stop.request_stop();
  const std::lock_guard outwait_its_step(entry->mutex);
}

Chores::Handle Chores::add(Chore chore) {
  const auto entry = std::make_shared<Entry>(std::move(chore));
  const std::lock_guard lock(mutex_);
  entries_.push_front(entry);
  return {entry.get(), End{entry}};
}

// One step borrows a thread in each tick, so that they can all use the same.
void Chores::tick(Time now) {
  const std::lock_guard lock(mutex_);
  entries_.remove_if([](const auto& entry) { return entry->stop.stop_requested(); });
  const auto claims = [&](const auto& entry) { return now >= entry->due.load() && entry->claim(); };
  for (const auto& entry : entries_) {
    if (entry->chore.thread == Thread::kNone && claims(entry)) entry->step();
  }
  const auto next = std::ranges::find_if(
      entries_, [&](const auto& entry) { return entry->chore.thread != Thread::kNone && claims(entry); });
  if (next == entries_.end()) return;
  workers_.start([entry = *next] { entry->step(); }, (*next)->chore.thread == Thread::kOwn
                                                         ? copy::Workers::Thread::kOwn
                                                         : copy::Workers::Thread::kReused);
  entries_.splice(entries_.end(), entries_, next);
}

}  // namespace ccr::host
