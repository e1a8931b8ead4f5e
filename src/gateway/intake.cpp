#include "gateway/intake.h"

#include <cmath>
#include <numbers>

namespace ccr::gateway {
namespace {

constexpr Duration kTick = 1000us;
constexpr size_t kThickAbove = 5;  // sockets that become ready in a tick
constexpr size_t kThinBelow = 2;

// Multiples of the golden ratio spread any run of ports evenly.
Duration phase_of(uint16_t port) {
  return std::chrono::duration_cast<Duration>(kTick * std::fmod(port * std::numbers::phi, 1.0));
}

}  // namespace

Intake::Intake(net::Loop& loop, std::unique_ptr<net::Loop> sockets, uint16_t port)
    : loop_(loop),
      sockets_(std::move(sockets)),
      phase_(phase_of(port)),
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

void Intake::on_tick() {
  if (poll() >= kThinBelow) return await_tick();
  readable_.set_events(EPOLLIN);
}

void Intake::await_tick() {
  readable_.set_events(0);
  const Duration into_tick = (std::chrono::system_clock::now().time_since_epoch() - phase_) % kTick;
  tick_ = loop_.at(Clock::now() + kTick - into_tick, [this] { on_tick(); });
}

}  // namespace ccr::gateway
