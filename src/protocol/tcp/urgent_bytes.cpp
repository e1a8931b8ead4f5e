#include "protocol/tcp/urgent_bytes.h"

#include <algorithm>
#include <atomic>

namespace ccr::protocol::tcp {

void UrgentBytes::take_marks(Gate& gate, uint32_t first_seq, const ByteRun& input) {
  if (CCR_SHARED(gate.has_had_urgent) == 0) return;
  const uint64_t next = input.end() + count();
  for (uint32_t& slot : gate.urgent_marks) {
    if (CCR_SHARED(slot) == 0) continue;
    const uint32_t mark = std::atomic_ref(slot).exchange(0);
    const int32_t ahead = static_cast<int32_t>(mark - urgent_mark_of(first_seq + next)) / 2;
    if (ahead < 0) continue;  // its segment came again
    const auto place = std::ranges::lower_bound(marks_, next + ahead);
    if (place == marks_.end() || *place != next + ahead) marks_.insert(place, next + ahead);
  }
}

void UrgentBytes::push_others(ByteRun& input, ByteView read) {
  auto mark = marks_.begin();
  for (; mark != marks_.end(); ++mark) {
    const uint64_t before = *mark - (input.end() + count());
    if (before >= read.size()) break;
    input.push(read.first(before));
    left_out_.push_back(input.end());
    read = read.subspan(before + 1);
  }
  marks_.erase(marks_.begin(), mark);
  input.push(read);
}

uint64_t UrgentBytes::count_until(uint64_t offset) {
  const auto later = std::ranges::upper_bound(left_out_, offset);
  counted_ += later - left_out_.begin();
  left_out_.erase(left_out_.begin(), later);
  return counted_;
}

}  // namespace ccr::protocol::tcp
