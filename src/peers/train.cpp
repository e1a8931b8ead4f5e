#include "peers/train.h"

namespace ccr::peers {
namespace {

constexpr size_t kScoutBytes = 64;
constexpr size_t kFirstCarBytes = 16 * kKiB;
constexpr size_t kLastCarBytes = 64 * kKiB;  // in kAllowance, that is about 5 Mbit/s
constexpr size_t kTrainBytes = 2 * kLastCarBytes - kFirstCarBytes;
constexpr size_t kGentleCarBytes = 4 * kKiB;
constexpr Duration kAllowance = 100ms;      // TCP may delay an acknowledgement by 40 ms, and do so twice
constexpr Duration kScoutAllowance = 55ms;  // over one such delay, and under a queue that stops replies
constexpr int kRoundTripsForSlowStart = 4;
constexpr Duration kLookInterval = 250ms;

}  // namespace

void send_frame(net::Link& link, ProbeFrame kind, ByteView rest) {
  const auto first = static_cast<uint8_t>(kind);
  link.send({ByteView(&first, 1), rest});
}

void Train::start(bool gentle) {
  finding_ = Finding::kInTime;
  car_bytes_ = gentle ? kGentleCarBytes : kFirstCarBytes;
  unsent_bytes_ = kTrainBytes;
  gentle_due_ = gentle ? std::optional(due_for_gentle_cars()) : std::nullopt;
  send_car(kScoutBytes, kScoutAllowance);
}

Time Train::due_for_gentle_cars() const {
  const auto cars = static_cast<int64_t>(kLastCarBytes / kGentleCarBytes);
  return Clock::now() + kAllowance + cars * track_.delivery().quickest_round_trip;
}

void Train::on_frame(ByteView frame) {
  if (is_kind(frame, ProbeFrame::kCar)) send_frame(track_, ProbeFrame::kReceipt);
  if (is_kind(frame, ProbeFrame::kReceipt) && car_bytes_ != 0) on_receipt();
}

// Only what the socket takes at once is timed. The rest would depend on this thread.
void Train::send_car(size_t bytes, Duration allowance) {
  static const Bytes kLoad(kLastCarBytes, 0);
  const uint64_t before = track_.sent_bytes();
  const net::Delivery delivery = track_.delivery();
  send_frame(track_, ProbeFrame::kCar, ByteView(kLoad).first(bytes));
  track_.flush();
  acknowledged_ = delivery.acknowledged_bytes + delivery.outstanding_bytes;
  car_end_ = acknowledged_ + track_.sent_bytes() - before;
  due_ = Clock::now() + allowance + kRoundTripsForSlowStart * delivery.quickest_round_trip;
  next_look_ = loop_.at(due_, [this] { look(); });
}

void Train::look() {
  const net::Delivery delivery = track_.delivery();
  if (delivery.acknowledged_bytes >= car_end_) return;
  next_look_ = loop_.at(Clock::now() + kLookInterval, [this] { look(); });
  if (delivery.peer_window_bytes < car_end_ - delivery.acknowledged_bytes) return;
  finding_ = Finding::kLate;
  if (delivery.acknowledged_bytes <= std::exchange(acknowledged_, delivery.acknowledged_bytes))
    on_finding_(Finding::kStuck);
}

void Train::on_receipt() {
  next_look_ = {};
  const Time now = Clock::now();
  if (gentle_due_ && now > *gentle_due_) finding_ = Finding::kLate;
  if (finding_ != Finding::kLate && now > due_) finding_ = Finding::kUnclear;
  if (finding_ != Finding::kLate && unsent_bytes_ > 0) {
    if (gentle_due_ && unsent_bytes_ == kLastCarBytes) gentle_due_ = due_for_gentle_cars();
    send_car(car_bytes_, kAllowance);
    unsent_bytes_ -= car_bytes_;
    if (!gentle_due_) car_bytes_ *= 2;
    return;
  }
  car_bytes_ = 0;
  on_finding_(finding_);
}

}  // namespace ccr::peers
