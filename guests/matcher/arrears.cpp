#include "guests/matcher/arrears.h"

#include <new>

#include "guests/fix/message.h"

namespace ccr::matcher {
namespace {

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

void ArrearsLine::sort_by_sending_time() {
  const auto sent_ms = [](const Arrears& arrears) -> int64_t {
    if (arrears.input.empty()) return 0;
    const std::string_view input = arrears.input.front();
    const fix::Frame frame = fix::next_frame(input);
    if (frame.kind != fix::Frame::kMessage) return 0;
    return fix::Message(input.substr(0, frame.size), true).timestamp_ms(fix::tag::kSendingTime).value_or(0);
  };
  line_.sort([&](const Arrears& one, const Arrears& other) { return sent_ms(one) < sent_ms(other); });
}

}  // namespace ccr::matcher
