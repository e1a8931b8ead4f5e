#include "tests/sim/tcp.h"

#include <utility>

namespace ccr::sim {
namespace {

constexpr size_t kHeaderBytes = 66;
constexpr Duration kRepeatAfter = 200ms;  // Linux's least timeout

}  // namespace

bool has_wires_between(const Machine& from, const Machine& to) {
  return &from != &to && (from.out.has_rate() || from.in.has_rate() || to.out.has_rate() || to.in.has_rate());
}

void send_packet(Machine& from, Machine& to, size_t payload_bytes, Action arrived, const Action& dropped) {
  if (&from == &to) return arrived();
  const size_t bytes = payload_bytes + kHeaderBytes;
  from.out.carry(
      bytes, [&to, bytes, arrived = std::move(arrived), dropped] { to.in.carry(bytes, arrived, dropped); },
      dropped);
}

void Tcp::send(uint64_t bytes, Action delivered) {
  if (written_ == acknowledged_) progressed_ = world_.now();
  written_ += bytes;
  messages_.emplace_back(written_, std::move(delivered));
  fill_window();
  watch();
}

void Tcp::fill_window() {
  while (launched_ < written_ && launched_ - acknowledged_ < window_bytes_) {
    const uint64_t begin = std::exchange(launched_, std::min(written_, launched_ + kSegmentBytes));
    launch(begin, launched_);
  }
}

void Tcp::launch(uint64_t begin, uint64_t end) {
  if (stopped_ || !from_.reaches(to_)) return;
  send_packet(from_, to_, end - begin, std::bind_front(&Tcp::on_segment, this, begin, end),
              std::bind_front(&Tcp::on_drop, this, begin, end));
}

// Later packets show the loss after a round trip. With none, only the timeout does.
void Tcp::on_drop(uint64_t begin, uint64_t end) {
  if (begin >= halved_through_) {
    window_bytes_ = std::max(window_bytes_ / 2, 2 * kSegmentBytes);
    halved_through_ = launched_;
  }
  world_.after(1ms + from_.out.delay() + to_.in.delay(), [this, begin, end] {
    if (launched_ > end && received_ < end) launch(begin, end);
  });
}

void Tcp::on_segment(uint64_t begin, uint64_t end) {
  ++arrived_packets_;
  if (begin > received_) ++early_packets_;
  early_[begin] = std::max(early_[begin], end);
  for (; !early_.empty() && early_.begin()->first <= received_; early_.erase(early_.begin()))
    received_ = std::max(received_, early_.begin()->second);
  for (; !messages_.empty() && messages_.front().first <= received_; messages_.pop_front())
    messages_.front().second();
  if (!to_.reaches(from_)) return;
  const auto arrive = [this, received = received_] {
    world_.after(50us, [this, received] { on_acknowledgement(received); });
  };
  send_packet(to_, from_, 0, arrive, [] {});
}

void Tcp::on_acknowledgement(uint64_t received) {
  if (received <= acknowledged_) return;
  const uint64_t bytes = received - std::exchange(acknowledged_, received);
  if (launched_ < written_)
    window_bytes_ += halved_through_ == 0 ? bytes : bytes * kSegmentBytes / window_bytes_;
  progressed_ = world_.now();
  fill_window();
}

void Tcp::watch() {
  if (stopped_ || written_ == acknowledged_ || std::exchange(watching_, true)) return;
  const Duration waited = world_.now() - progressed_;
  world_.after(std::max(kRepeatAfter - waited, waited), [this] {
    watching_ = false;
    const Duration silence = written_ == acknowledged_ ? 0ns : world_.now() - progressed_;
    if (silence >= kLinkTimeout && !std::exchange(stopped_, true)) return timed_out_();
    if (silence >= kRepeatAfter) launch(acknowledged_, std::min(launched_, acknowledged_ + kSegmentBytes));
    watch();
  });
}

}  // namespace ccr::sim
