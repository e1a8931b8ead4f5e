#include "pacing/ration.h"

#include <algorithm>
#include <utility>

namespace ccr::pacing {
namespace {

constexpr uint64_t kFirstSample = 64;
constexpr uint64_t kGrowth = 8;           // of a window in a round, and the most that it may be of a round
constexpr uint64_t kPiecesInFlight = 64;  // smaller ones are merged, which bounds the list
constexpr uint64_t kUsualWindow = 16 * kKiB;   // a quiet session's requests during a failover
constexpr uint64_t kLargestWindow = 2 * kMiB;  // half of the gateway's own
constexpr uint64_t kShrinkingRounds = 64;
constexpr Duration kForgetAfter = 100ms;  // a client that comes back may be doing something else
constexpr uint64_t kLongRequestShare = 8;
constexpr uint64_t kOrdinaryOutputPerByte = 8;

}  // namespace

void Ration::expect_backlog() {
  earned_ = kUsualWindow;
  expects_backlog_ = true;
}

void Ration::on_passed(size_t bytes, uint64_t end_offset) {
  if (newest_.bytes > in_flight_ / kPiecesInFlight) earlier_.push_back(std::exchange(newest_, {}));
  newest_ = {newest_.bytes + bytes, end_offset};
  in_flight_ += bytes;
}

void Ration::on_output(size_t bytes) {
  output_ += bytes;
  if (!is_at_rest()) owed_ += bytes;
}

void Ration::on_answered(uint64_t offset) {
  const uint64_t before = in_flight_;
  for (; !earlier_.empty() && earlier_.front().end_offset <= offset; earlier_.pop_front())
    in_flight_ -= earlier_.front().bytes;
  if (newest_.end_offset <= offset) in_flight_ -= std::exchange(newest_.bytes, 0);
  if (in_flight_ < before) learn(before - in_flight_, before);
}

void Ration::on_burst(size_t bytes, Time now) {
  const Duration gap = std::min(now - std::exchange(last_burst_, now), kForgetAfter);
  const bool rested = gap == kForgetAfter;
  follow_flow(bytes, gap);
  if (!is_at_rest() || std::exchange(expects_backlog_, false)) return;
  const uint64_t trusted = rested ? std::min(earned_, kUsualWindow) : earned_;
  sample_ = bytes > trusted + unanswered_ / kLongRequestShare ? kFirstSample : 0;
  if (sample_ == 0) return;
  recent_input_ = recent_output_ = 0;
  has_short_requests_ = false;
}

// Input gathers while it is not read, so a steady flow may outgrow its window just when rounds are long.
void Ration::follow_flow(size_t bytes, Duration gap) {
  const auto usual =
      static_cast<uint64_t>(static_cast<double>(flow_) * to_seconds(gap) / to_seconds(kForgetAfter));
  flow_ -= usual;
  if (bytes <= kGrowth * std::min(usual, earned_))
    earned_ = std::max(earned_, std::min(in_flight_ + bytes, kLargestWindow));
}

size_t Ration::room() const { return window() - std::min(window(), in_flight_); }

// Input without output is a part of one long request. The piece that ends it may hold many short ones, so the
// pieces grow slowly.
uint64_t Ration::window() const {
  const uint64_t base = std::max(sample_ != 0 ? sample_ : earned_, std::min(4 * unanswered_, kUsualRequest));
  return std::min(base + unanswered_ / kLongRequestShare, kLargestWindow);
}

// A round is all that was in flight. An answer to a part of it counts for that part.
void Ration::learn(uint64_t bytes, uint64_t round_bytes) {
  const uint64_t parts = round_bytes / bytes;
  const uint64_t output = std::exchange(output_, 0);
  recent_input_ += bytes - recent_input_ / (2 * parts);
  recent_output_ += output - recent_output_ / (2 * parts);
  const bool ordinary = recent_output_ <= kOrdinaryOutputPerByte * recent_input_;
  cost_per_byte_ = ordinary ? 0 : recent_output_ / recent_input_ - kOrdinaryOutputPerByte;
  unanswered_ += bytes;
  has_short_requests_ = output != 0 && unanswered_ <= kUsualRequest;
  if (output == 0) return;

  const uint64_t answered = std::exchange(unanswered_, 0);
  flow_ += answered;
  const auto grown = [&](uint64_t window) { return window + (kGrowth - 1) * std::min(answered, window); };
  const uint64_t wanted = std::clamp(kGrowth * (answered + in_flight_), kUsualWindow, kLargestWindow);
  earned_ = wanted > earned_ ? std::min(wanted, grown(earned_))
                             : earned_ - (earned_ - wanted) / (kShrinkingRounds * parts);
  sample_ = grown(sample_) < earned_ ? grown(sample_) : 0;
}

}  // namespace ccr::pacing
