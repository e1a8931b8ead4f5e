#include "guests/matcher/arrears.h"

#include <algorithm>
#include <new>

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

void Arrears::drop_input() {
  input.clear();
  input_bytes = 0;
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

bool ArrearsLine::has_input_that_lacks_only_a_turn() const {
  return std::ranges::any_of(line_, [](const Arrears& arrears) {
    const Session* session = arrears.connection->session;
    return !arrears.input.empty() && !arrears.resend && session != nullptr && !session->flags.is_withdrawing;
  });
}

}  // namespace ccr::matcher
