#include "gateway/intake.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ccr::gateway {
namespace {

constexpr Duration kLongestPeriod = 25ms;  // whatever a primary says
constexpr Duration kCountingTime = 2ms;
constexpr size_t kThickAbove = 10;  // sockets that become ready in that time
constexpr size_t kThinBelow = 4;
constexpr int kTicksToFindThin = 4;  // a sender that has lost its core leaves one or two empty

}  // namespace

// Multiples of the golden ratio spread any run of ports evenly.
Intake::Intake(net::Loop& loop, std::unique_ptr<net::Loop> sockets, uint16_t port)
    : loop_(loop), sockets_(loop, std::move(sockets)), phase_(std::fmod(port * std::numbers::phi, 1.0)) {
  await_request();
}

void Intake::on_cadence(protocol::PeerId primary, const protocol::Cadence& cadence, Time now) {
  period_ = Duration(std::min<uint64_t>(cadence.period_ns, kLongestPeriod / 1ns));
  const Duration offset = now - Time(Duration(std::min<uint64_t>(cadence.stamp, INT64_MAX / 2)));
  if (std::exchange(primary_, primary) != primary) clock_offsets_.fill(offset);
  clock_offsets_[cadences_++ % clock_offsets_.size()] = offset;
}

void Intake::await_request() {
  tick_ = {};
  readable_ = sockets_.watch_all([this](uint32_t) { on_readable(); });
}

void Intake::on_readable() {
  if (loop_.woke_at() - counting_since_ > kCountingTime) {
    counting_since_ = loop_.woke_at();
    counted_events_ = 0;
  }
  counted_events_ += sockets_.poll();
  if (counted_events_ <= kThickAbove || !wants_tick()) return;
  readable_ = {};
  await_tick();
}

void Intake::await_tick() {
  const Time now = Clock::now();
  const Duration period = std::max(period_, pacing::kShortestTick);
  const Duration on_primary = now.time_since_epoch() - std::ranges::min(clock_offsets_);
  const Duration into_period = (on_primary + from_seconds(to_seconds(period) * phase_)) % period;
  tick_ = loop_.at(now + period - into_period, [this] { on_tick(); });
}

void Intake::on_replies() {
  if (!readable_ && reading_.with_replies(period_, loop_.woke_at())) take_batch();
}

void Intake::on_tick() { reading_.at_tick(period_, loop_.woke_at()) ? take_batch() : await_tick(); }

void Intake::take_batch() {
  counted_events_ += sockets_.poll();
  const Duration counted_for = loop_.woke_at() - counting_since_;
  if (counted_for < std::max(kCountingTime, kTicksToFindThin * period_)) return await_tick();
  counting_since_ = loop_.woke_at();
  const bool thin = std::exchange(counted_events_, 0) * kCountingTime < kThinBelow * counted_for;
  thin || !wants_tick() ? await_request() : await_tick();
}

}  // namespace ccr::gateway
