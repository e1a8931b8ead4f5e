#include "tests/sim/wire.h"

namespace ccr::sim {

Duration Wire::time_for(uint64_t bytes) const {
  return has_rate() ? from_seconds(static_cast<double>(bytes) / static_cast<double>(bytes_per_second)) : 0ns;
}

void Wire::carry(size_t bytes, Action passed, const Action& dropped) {
  if (!has_rate() && packets_.empty()) return passed();
  if (queued_bytes_ + bytes > buffer_bytes) return dropped();
  queued_bytes_ += bytes;
  packets_.emplace_back(bytes, std::move(passed));
  if (packets_.size() == 1) serve();
}

void Wire::serve() {
  world_.after(time_for(packets_.front().first), [this] {
    const auto [bytes, passed] = std::move(packets_.front());
    packets_.pop_front();
    queued_bytes_ -= bytes;
    if (!packets_.empty()) serve();
    passed();
  });
}

}  // namespace ccr::sim
