#include "gateway/wait_meter.h"

#include <utility>

namespace ccr::gateway {
namespace {

constexpr size_t kMaxBatches = 4096;  // later ones count as part of the last
constexpr Duration kReportInterval = 250ms;
constexpr Duration kIdleReportInterval = 2s;

}  // namespace

void WaitMeter::on_turn(const Turn& turn, Time began, Time now) {
  if (turn.read > last_.read) {
    if (batches_.size() < kMaxBatches) batches_.push_back({0, began});
    batches_.back().end = turn.read;
  }
  // A batch weighs as much as its bytes, so that the quantiles are close to those of the requests.
  for (uint64_t from = last_.released; from < turn.released && !batches_.empty();) {
    const auto [end, read_at] = batches_.front();
    replies_.add(now - read_at, now, std::min(end, turn.released) - from);
    longest_ = std::max(longest_, now - read_at);
    if (end <= turn.released) batches_.pop_front();
    from = end;
  }
  if (last_.unread_since) longest_behind_ = std::max(longest_behind_, now - *last_.unread_since);
  was_full_ |= turn.window_full;
  last_ = turn;
}

void WaitMeter::start_over() {
  batches_.clear();
  last_ = {};
}

std::optional<Time> WaitMeter::oldest() const {
  if (batches_.empty()) return last_.unread_since;
  return std::min(batches_.front().read_at, last_.unread_since.value_or(Time::max()));
}

std::optional<Time> WaitMeter::oldest_read() const {
  return batches_.empty() ? std::nullopt : std::optional(batches_.front().read_at);
}

std::optional<protocol::Waits> WaitMeter::take_report(Time now) {
  const bool has_news = longest_ > 0ns || oldest();
  if (now - reported_ < (has_news || reported_news_ ? kReportInterval : kIdleReportInterval)) return {};
  reported_ = now;
  reported_news_ = has_news;
  const Duration unanswered = batches_.empty() ? 0ns : now - batches_.front().read_at;
  return protocol::Waits{.p50_us = replies_.quantile_us(0.5, now),
                         .p99_us = replies_.quantile_us(0.99, now),
                         .oldest_us = whole_us(now - oldest().value_or(now)),
                         .longest_us = whole_us(std::max(std::exchange(longest_, 0ns), unanswered)),
                         .unread_us = whole_us(std::exchange(longest_behind_, 0ns)),
                         .window_full = std::exchange(was_full_, false)};
}

}  // namespace ccr::gateway
