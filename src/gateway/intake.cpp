#include "gateway/intake.h"

#include <cmath>
#include <numbers>

namespace ccr::gateway {
namespace {

constexpr Duration kTick = 1000us;
// Ticks that come late show a machine short of cores. Doubling the tick then halves the work of epochs, and
// gateways that choose differently still tick together.
constexpr Duration kLongestTick = 8 * kTick;
constexpr Duration kLengthenAbove = 300us;  // mean lateness
constexpr Duration kShortenBelow = 120us;
constexpr int kTicksToJudge = 64;
constexpr size_t kThickAbove = 5;  // sockets that become ready in a tick
constexpr size_t kThinBelow = 2;

// Multiples of the golden ratio spread any run of ports evenly.
Duration phase_of(uint16_t port) {
  return std::chrono::duration_cast<Duration>(kLongestTick * std::fmod(port * std::numbers::phi, 1.0));
}

}  // namespace

Intake::Intake(net::Loop& loop, std::unique_ptr<net::Loop> sockets, uint16_t port)
    : loop_(loop),
      sockets_(std::move(sockets)),
      phase_(phase_of(port)),
      period_(kTick),
      readable_(loop.watch(sockets_->fd(), EPOLLIN, [this](uint32_t) { on_readable(); })) {}

net::Watch Intake::watch(int fd, uint32_t events, std::function<void(uint32_t)> callback) {
  return sockets_->watch(fd, events, [this, callback = std::move(callback)](uint32_t ready) {
    ++events_;
    callback(ready);
  });
}

size_t Intake::poll() {
  events_ = 0;
  for (size_t full = 0; events_ == full; full += net::Loop::kEventsPerWait) sockets_->run_once(Time::min());
  return events_;
}

void Intake::on_readable() {
  if (loop_.woke_at() - counting_since_ > kTick) {
    counting_since_ = loop_.woke_at();
    counted_events_ = 0;
  }
  counted_events_ += poll();
  if (counted_events_ > kThickAbove) await_tick();
}

void Intake::on_tick(Time due) {
  adapt(loop_.woke_at() - due);
  if (poll() >= kThinBelow * (period_ / kTick)) return await_tick();
  readable_.set_events(EPOLLIN);
}

void Intake::adapt(Duration lateness) {
  total_lateness_ += std::min(lateness, kLongestTick);  // one stall is not a shortage
  if (++ticks_ % kTicksToJudge != 0) return;
  const Duration mean = std::exchange(total_lateness_, 0ns) / kTicksToJudge;
  if (mean > kLengthenAbove) period_ = std::min(period_ * 2, kLongestTick);
  if (mean < kShortenBelow) period_ = std::max(period_ / 2, kTick);
}

void Intake::await_tick() {
  readable_.set_events(0);
  const Duration into_tick = (std::chrono::system_clock::now().time_since_epoch() - phase_) % period_;
  const Time due = Clock::now() + period_ - into_tick;
  tick_ = loop_.at(due, [this, due] { on_tick(due); });
}

}  // namespace ccr::gateway
