#include "copy/rework.h"

#include <utility>

#include "protocol/replication/status.h"

namespace ccr::copy {
namespace {

// The takeover itself needs a quarter of a second, and a second run is slower than the first.
constexpr Duration kLongEpoch = 400ms;
constexpr uint64_t kLargeEpochEntries = 1024;  // of 128 KiB of changes each
// By then a standby that is still applying it has said that it is behind.
constexpr Duration kApplyTime = 600ms;

}  // namespace

void Rework::on_look(bool is_working, Time now) {
  const Time before = std::exchange(looked_, now).value_or(now);
  if (is_working) worked_ += now - before;
}

void Rework::on_idle_turns(uint64_t total) {
  if (std::exchange(idle_turns_, total) != total) worked_ = {};
}

void Rework::on_entry(protocol::Index index, bool ends_epoch) {
  ++entries_;
  if (!ends_epoch) return;
  if (std::exchange(worked_, {}) >= kLongEpoch) long_end_ = index;
  if (std::exchange(entries_, 0) >= kLargeEpochEntries) large_end_ = index;
}

void Rework::on_released(protocol::Index index, Time now) {
  if (index >= long_end_) long_end_ = 0;
  if (large_end_ == 0 || index < large_end_) return;
  large_end_ = 0;
  applying_until_ = now + kApplyTime;
}

std::optional<std::string> Rework::why_slow(Time now) const {
  if (worked_ >= kLongEpoch || long_end_ != 0)
    return fmt::format("{}a failover would run it again", protocol::kLongEpochReason);
  if (large_end_ != 0 || now < applying_until_)
    return fmt::format("{}a failover would wait for the standby to apply it", protocol::kLongEpochReason);
  return std::nullopt;
}

}  // namespace ccr::copy
