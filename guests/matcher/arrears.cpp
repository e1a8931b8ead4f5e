#include "guests/matcher/arrears.h"

#include <algorithm>
#include <new>

namespace ccr::matcher {
namespace {

constexpr int64_t kWorkPerMs = 2048;  // about 200 reports, or 32 KiB of requests
constexpr int64_t kMostSavedMs = 3;
constexpr int64_t kMostDebt = 16 * kWorkPerMs;  // everybody in the line waits while it is repaid
constexpr size_t kJoinedBelow = 16 << 10;

}  // namespace

bool Arrears::keep_input(std::string_view bytes, Reserve& reserve) {
  return input_bytes + bytes.size() <= kMaxBytes && reserve.spend_on([&] {
    if (keep_at == input.begin() || std::prev(keep_at)->size() >= kJoinedBelow) input.emplace(keep_at);
    std::prev(keep_at)->append(bytes);
    input_bytes += bytes.size();
  });
}

bool Arrears::keep_output(std::string_view bytes, Reserve& reserve) {
  return output.size() + bytes.size() <= kMaxBytes && reserve.spend_spare_on([&] { output.append(bytes); });
}

std::string Arrears::take_input() {
  std::string bytes = std::move(input.front());
  keep_at = input.erase(input.begin());
  input_bytes -= bytes.size();
  return bytes;
}

bool ArrearsLine::join(Connection& connection) {
  return connection.arrears != nullptr || reserve_.spend_on([&] {
    const auto place = line_.emplace(line_.end());
    place->connection = &connection;
    place->place = place;
    store(connection.arrears, &*place);
  });
}

void ArrearsLine::leave(Connection& connection) {
  line_.erase(connection.arrears->place);
  store(connection.arrears, nullptr);
}

Connection& ArrearsLine::next_turn() {
  line_.splice(line_.end(), line_, line_.begin());
  return *line_.back().connection;
}

bool ArrearsLine::may_work(int64_t now_ms) {
  if (now_ms != credited_ms_) {
    const int64_t passed_ms =
        std::clamp<int64_t>(now_ms - credited_ms_, 0, kMostSavedMs + kMostDebt / kWorkPerMs);
    credit_ = std::min(credit_ + passed_ms * kWorkPerMs, kMostSavedMs * kWorkPerMs);
    credited_ms_ = now_ms;
  }
  return credit_ > 0;
}

void ArrearsLine::charge(int64_t work) { credit_ = std::max(credit_ - work, -kMostDebt); }

bool ArrearsLine::is_overdrawn(int64_t now_ms) { return !may_work(now_ms) && credit_ < -kMostDebt / 2; }

}  // namespace ccr::matcher
