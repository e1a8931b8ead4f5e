#include "copy/address_intake.h"

namespace ccr::copy {
namespace {

constexpr size_t kThickAbove = 10;  // ready sockets. The next look is then likely to find more

}  // namespace

void AddressIntake::read(Duration gap, Time now) {
  if (now < last_found_ + gap || (is_listening_ && !is_readable_)) return;
  is_readable_ = false;
  found_ = sockets_.poll();
  if (found_ > 0) last_found_ = now;
}

Time AddressIntake::settle(Duration gap, Time now) {
  const Time due = std::max(last_found_ + gap, now);
  is_listening_ = due == now && (readable_ || found_ == 0);
  if (!is_listening_ && found_ > kThickAbove) readable_ = {};
  if (is_listening_ && !readable_) readable_ = sockets_.watch_all([this](uint32_t) { is_readable_ = true; });
  if (readable_) readable_.set_events(is_listening_ ? uint32_t{EPOLLIN} : 0);
  return is_listening_ ? Time::max() : due;
}

}  // namespace ccr::copy
