#include "pacing/throttle.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/page.h"

namespace ccr::pacing {
namespace {

// A reply waits for the queue and for its own epoch, so about for the sum of these.
constexpr Duration kQueueTime = 10ms;
constexpr Duration kEpochTime = 8ms;
constexpr Duration kStretchedEpochTime = 25ms;
constexpr double kMinQueueBytes = 32 * kKiB;
// A window that stays shut may mean a link that has just shrunk, whose rate is not known yet.
constexpr double kMaxStalledQueueBytes = 512 * kKiB;
constexpr Duration kLongestEpoch = 100ms;
// An epoch that fits the ring is encoded while the guest runs on.
constexpr double kEpochRawBytes = kMiB;
constexpr double kMinEpochPages = 4;
// A primary that is new, or whose link has stopped, has a backlog of input and knows no rate. As one epoch,
// that could take a short link seconds.
constexpr double kFirstEpochPages = 8;
constexpr double kEpochGrowth = 0.125;
// A stall of a replica's machine passes for a jam, which is remembered for seconds. Such small epochs would
// hold a busy guest back for all that time. So the rate is known again once this much has gone without delay.
constexpr uint64_t kProvingBytes = 256 * kKiB;
constexpr double kMixMemory = 0.75;

constexpr Duration kPeriod = 100ms;
constexpr double kPeriodMemory = 0.8;
constexpr double kRepeatsWorthSaving = 1.25;
constexpr double kMaxStretch = 64;
constexpr double kStretchMemory = 0.95;

constexpr Duration kLongWait = 25ms;  // for a window: shorter ones come with every burst
constexpr Duration kShortFor = 1s;
constexpr double kEncoderCores = 0.55;
constexpr Duration kEncoderSavings = 20ms;
// Such a path leaves the rack, or goes through tunnels. Sending a byte may then cost more CPU than
// compressing it, so busy cores are no reason to stop (journal/rack-on-separate-machines.md).
constexpr Duration kLongPath = 500us;

constexpr double kSlowedPartToReport = 0.1;
constexpr Duration kReportFor = 1s;

struct Backlog {
  double drain_rate = kUnlimitedRate;  // of the slowest replica
  double granted_rate = kUnlimitedRate;
  bool entries_wait = false;
  bool for_rate = false;
  bool has_stopped = false;  // a replica's answers have
  const Queue* overfull = nullptr;
};

Backlog survey(std::span<const Queue> queues, Duration queue_time, Duration waited, double max_queue_bytes,
               bool is_proven) {
  Backlog backlog;
  for (const Queue& queue : queues) {
    const double rate = queue.allowance->drain_rate();
    backlog.drain_rate = std::min(backlog.drain_rate, rate);
    backlog.granted_rate = std::min(backlog.granted_rate, queue.allowance->rate());
    // Epochs that are sized for the old rate would each take a link that has shrunk seconds.
    const bool has_stopped = queue.has_stopped && !is_proven;
    backlog.has_stopped |= has_stopped;
    if (queue.allowance->limit() == Allowance::Limit::kNone) continue;
    backlog.entries_wait = true;
    const bool for_rate = queue.allowance->limit() == Allowance::Limit::kRate;
    backlog.for_rate |= for_rate;
    const double most = std::clamp(rate * to_seconds(queue_time), kMinQueueBytes,
                                   for_rate || waited < queue_time ? max_queue_bytes : kMaxStalledQueueBytes);
    if (!has_stopped && static_cast<double>(queue.unsent_bytes) <= most) continue;
    // Beside a replica that is slow itself, the others' queues fill too.
    if (backlog.overfull == nullptr || !backlog.overfull->allowance->replica_is_slow())
      backlog.overfull = &queue;
  }
  return backlog;
}

std::string blame(const Queue* queue) {
  if (queue == nullptr) return "a new replica is catching up";
  const std::string name = fmt::format("{} {}", queue->role, queue->host);
  if (queue->allowance->replica_is_slow()) return name + " takes epochs too slowly";
  const bool is_certain = queue->allowance->limit() == Allowance::Limit::kRate;  // else only answers are late
  return fmt::format("the link to {} is full{}", name, is_certain ? "" : ", or that host stalls");
}

}  // namespace

void Throttle::on_chunk(const Encoded& chunk, Time now) {
  encoder_rested_ = std::max(encoder_rested_, now - kEncoderSavings) +
                    from_seconds(to_seconds(chunk.encoding_time) / kEncoderCores);
  headroom_.on_chunk(chunk.raw_bytes + chunk.output_bytes, now);
  proving_bytes_ += chunk.entry_bytes;
  open_epoch_.raw_bytes += static_cast<double>(chunk.raw_bytes);
  open_epoch_.entry_bytes += static_cast<double>(chunk.entry_bytes);
  if (!chunk.epoch_pages) return;
  period_.pages += *chunk.epoch_pages;
  closed_pages_ += *chunk.epoch_pages;
  mix_ = {kMixMemory * mix_.pages + std::max(*chunk.epoch_pages, 1U),
          kMixMemory * mix_.raw_bytes + open_epoch_.raw_bytes,
          kMixMemory * mix_.entry_bytes + open_epoch_.entry_bytes};
  open_epoch_ = {.pages = 0};
}

void Throttle::restrain(Pacing& pacing, std::span<const Queue> queues, bool log_has_room,
                        const GuestTotals& counters, Time now) {
  const Duration waited = entries_wait_ ? now - waiting_since_ : 0ns;
  if (waited >= kLongWait || !had_stopped_) proving_bytes_ = 0;
  had_stopped_ = std::ranges::any_of(queues, &Queue::has_stopped);
  has_long_path_ = std::ranges::any_of(queues, [](const Queue& one) { return one.round_trip >= kLongPath; });
  const Backlog backlog =
      survey(queues, pacing.fixed ? kQueueTime + pacing.max_epoch : kQueueTime, waited,
             static_cast<double>(log_capacity_bytes_) / 2, proving_bytes_ >= kProvingBytes);
  if (!std::exchange(entries_wait_, backlog.entries_wait)) waiting_since_ = now;
  const bool is_delayed = backlog.has_stopped || now - waiting_since_ >= kLongWait;
  if (backlog.for_rate || !log_has_room || (is_delayed && !headroom_.excuses_delays(now))) last_short_ = now;
  headroom_.on_replicas(backlog.granted_rate, backlog.drain_rate, now);
  // On a host that is short of CPU, even the budget may be too much, and then the guest waits for its ring.
  const Duration blocked = counters.blocked - std::exchange(blocked_, counters.blocked);
  if (blocked > 0ns) encoder_rested_ = std::max(encoder_rested_, now + std::min(blocked, kEncoderSavings));

  if (held_since_) period_.held += now - *std::exchange(held_since_, std::nullopt);
  if (now - period_.began >= kPeriod) end_period(counters, now);
  if (backlog.overfull != nullptr || !log_has_room) {
    pacing.paused = true;
    held_since_ = now;
    const bool is_slow = backlog.overfull != nullptr && backlog.overfull->allowance->replica_is_slow();
    if (cause_.empty() || is_slow) cause_ = blame(backlog.overfull);
  }

  if (pacing.fixed) return;
  if (backlog.has_stopped) closed_pages_ = 0;
  pacing.max_dirty_pages = epoch_pages(backlog.drain_rate);
  if (!entries_wait_) return;
  // An epoch that closed now would only queue. While it stays open, further writes to its pages are free.
  pacing.epochs_allowed = 0;
  pacing.max_epoch = kLongestEpoch;
}

uint32_t Throttle::epoch_pages(double drain_rate) const {
  const double pages_per_second = drain_rate * mix_.pages / (mix_.entry_bytes + 1);
  const double plain =
      std::min(pages_per_second * to_seconds(kEpochTime), kEpochRawBytes * mix_.pages / (mix_.raw_bytes + 1));
  const double pages = std::min({plain * stretch_, pages_per_second * to_seconds(kStretchedEpochTime),
                                 kFirstEpochPages + closed_pages_ * kEpochGrowth});
  const auto whole = static_cast<uint32_t>(std::clamp<double>(pages, kMinEpochPages, INT32_MAX));
  // Each change may wake the guest, so only the first two binary digits count.
  return whole & std::bit_floor(whole) * 3 / 2;
}

void Throttle::end_period(const GuestTotals& counters, Time now) {
  // The guest counts an epoch before its host does, so one period alone may be an epoch out.
  const auto distinct_bytes = static_cast<double>(counters.dirty_bytes - period_.counters.dirty_bytes);
  const auto closed_bytes = static_cast<double>(period_.pages * kPageSize);
  repeated_bytes_ = kPeriodMemory * repeated_bytes_ + closed_bytes - kRepeatsWorthSaving * distinct_bytes;
  const bool repeats = repeated_bytes_ > 0;
  stretch_ = std::clamp(stretch_ * (repeats ? 2 : kStretchMemory), 1.0, kMaxStretch);

  const Duration blocked = counters.blocked - period_.counters.blocked;
  const double slowed = to_seconds(std::max(period_.held, blocked)) / to_seconds(now - period_.began);
  slowed_part_ = kPeriodMemory * slowed_part_ + (1 - kPeriodMemory) * std::min(slowed, 1.0);
  if (std::min(slowed, slowed_part_) >= kSlowedPartToReport) {
    reason_ = cause_.empty() ? "it writes faster than its host can encode" : cause_;
    reason_expiry_ = now + kReportFor;
  }
  cause_.clear();
  period_ = {now, counters};
}

// While entries wait, compressing costs no time. Otherwise it keeps to a budget, so it is never the queue.
codec::Effort Throttle::effort(Time now) const {
  if (!has_long_path_ && headroom_.is_ample(now) && now - last_short_ >= kLongWait)
    return codec::Effort::kNone;
  const bool worth_it = entries_wait_ || (now - last_short_ < kShortFor && now >= encoder_rested_);
  return worth_it ? codec::Effort::kThorough : codec::Effort::kLight;
}

bool Throttle::logs_lines(Time now) const {
  return has_long_path_ ? now - last_short_ >= kShortFor : effort(now) == codec::Effort::kNone;
}

std::string Throttle::reason(Time now) const { return now < reason_expiry_ ? reason_ : ""; }

}  // namespace ccr::pacing
