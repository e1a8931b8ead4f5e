#include "copy/scrubber.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/peer_errors.h"
#include "base/priority.h"
#include "base/stop.h"
#include "control/messages.h"
#include "witness/surge_break.h"

namespace ccr::copy {
namespace {

using Part = witness::ScrubCursor::Part;

constexpr size_t kLeastCost = 16 * kKiB;      // of one request
constexpr Duration kRestForEachTask = 200ms;  // so that hundreds of small copies cost what eight do
constexpr int kMostSlowdown = 4;
constexpr int kRestPerWork = 9;
constexpr Duration kLongestCycle = 30min;  // unless a pass itself takes longer

// Gives up once the copy has dropped its store, whose folder stays locked for as long as a slice uses it.
// Having to wait for a core shows that replies do too, so it then rests longer.
class ScrubPace final : public witness::Pace {
 public:
  ScrubPace(std::weak_ptr<StoreHealth> health, std::stop_token stop)
      : health_(std::move(health)), stop_(std::move(stop)) {}

  Result<> admit(size_t bytes) override {
    const Duration rest = Duration(1s) * std::max(bytes, kLeastCost) / kScrubBytesPerSecond;
    const Duration total_wait = cpu_wait_.total();
    const Duration waited = total_wait - std::exchange(total_wait_, total_wait);
    if (sleep_unless_stopped(std::clamp(kMostSlowdown * waited, rest, kMostSlowdown * rest), stop_))
      surge_break_.take([this] { return !stop_.stop_requested() && !health_.expired(); });
    if (!stop_.stop_requested() && !health_.expired()) return {};
    return tl::unexpected(Error{"the scrub has ended", ECANCELED});
  }

 private:
  std::weak_ptr<StoreHealth> health_;
  std::stop_token stop_;
  witness::SurgeBreak surge_break_;
  CpuWait cpu_wait_;
  Duration total_wait_ = cpu_wait_.total();
};

}  // namespace

Duration rest_after_scrub(Duration pass) {
  return std::max(kScrubRest, std::min(kRestPerWork * pass, kLongestCycle - pass));
}

Duration delay_of_first_scrub(uint64_t bytes, uint64_t random) {
  const Duration pass = std::chrono::milliseconds(bytes * 1000 / kScrubBytesPerSecond);
  return Duration(random % ((rest_after_scrub(pass) - kScrubRest).count() + 1));
}

void StoreHealth::report(const Error& error) {
  if (!witness::is_damage(error)) return;
  std::call_once(once_, [&] {
    spdlog::warn("found damage: {}", error.message);
    damage_ = {fmt::format("{} {}", wording::kDamagedCopy, error.message), error.code,
               Error::Kind::kDamagedCopy};
    damaged_ = true;
  });
}

std::shared_ptr<StoreHealth> Scrubber::watch(const std::shared_ptr<witness::Store>& store) {
  auto health = std::make_shared<StoreHealth>(store);
  const std::lock_guard lock(mutex_);
  for (const Part part : {Part::kManifestAndRecord, Part::kImage, Part::kLog})
    new_tasks_.push_back(
        {.health = health, .cursor = {part}, .due = Clock::now() + kScrubRest, .is_in_rhythm = false});
  due_ = std::min(due_.load(), new_tasks_.back().due);
  return health;
}

void Scrubber::advance(Task& task, const std::stop_token& stop) const {
  std::shared_ptr<witness::Store> store;
  if (const auto health = task.health.lock(); health && health->damage() == nullptr) store = health->store();
  if (!store) return task.health.reset();

  if (!std::exchange(task.is_in_rhythm, true) && task.cursor.part != Part::kManifestAndRecord) {
    task.began = task.due += delay_of_first_scrub(store->disk_bytes(), random_id());
    if (task.due > Clock::now()) return;
  }
  ScrubPace pace(task.health, stop);
  Result<> checked = store->check(task.cursor, pace);
  if (!checked) checked = store->check(task.cursor, pace);  // one bad read is not worth a resync
  if (const auto health = task.health.lock(); health && !checked) health->report(checked.error());
  const Time now = Clock::now();
  if (!checked) task.due = now + kScrubRest;
  if (!task.cursor.finished) return;
  const Duration rest = std::max(rest_after_scrub(now - task.began), kRestForEachTask * std::ssize(tasks_));
  task = {task.health, {task.cursor.part}, now + rest};
}

void Scrubber::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "scrub");
  lower_priority();
  while (is_due() && !stop.stop_requested()) {
    for (Task& task : tasks_) {
      if (task.due <= Clock::now()) advance(task, stop);
    }
    const std::lock_guard lock(mutex_);
    tasks_.splice(tasks_.end(), new_tasks_);
    tasks_.remove_if([](const Task& task) { return task.health.expired(); });
    due_ = tasks_.empty() ? Time::max() : std::ranges::min_element(tasks_, {}, &Task::due)->due;
  }
}

}  // namespace ccr::copy
