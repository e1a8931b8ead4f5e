#include "guests/matcher/matcher.h"

#include "guests/matcher/order_entry.h"
#include "guests/matcher/prefill.h"
#include "guests/matcher/session_rules.h"
#include "guests/matcher/short_text.h"

namespace ccr::matcher {
namespace {

constexpr uint64_t kNanosecondsPerMs = 1'000'000;

int64_t now_ms() { return static_cast<int64_t>(ccr_now_ns() / kNanosecondsPerMs); }

uint32_t hash_of(ccr_conn id) { return (id * 0x9e3779b97f4a7c15) >> 32; }

// Puts `bytes` at an offset in the connection's partial message, as its end.
void keep_partial(Connection& connection, size_t offset, std::string_view bytes) {
  if (!bytes.empty()) store_bytes(&connection.partial[offset], bytes.data(), bytes.size());
  store(connection.partial_bytes, offset + bytes.size());
}

}  // namespace

Matcher::Matcher(const Options& options) : market_(options.symbols), history_(options.history_bytes) {
  connection_pool_.reserve();  // so that traders can come to cancel after orders have filled the heap
  prefill(options, market_, sessions_, history_, now_ms());
}

void Matcher::on_open(ccr_conn id) {
  Connection* connection = connection_pool_.take();
  if (connection == nullptr) return ccr_close(id);
  const Connection opened{.id = id, .hash = hash_of(id)};
  store_bytes(connection, &opened, offsetof(Connection, partial));
  connections_.insert(*connection);
  start_timer_if_needed();
}

// Messages are parsed where they arrive. Only the pieces of a split one are copied.
void Matcher::on_data(ccr_conn id, std::string_view data) {
  Connection* connection = find_connection(id);
  if (connection == nullptr) return;

  while (connection->partial_bytes > 0 && !data.empty()) {
    std::array<char, 2 * fix::kMaxMessageBytes> joined;
    const size_t kept = connection->partial_bytes;
    std::memcpy(joined.data(), connection->partial.data(), kept);
    const size_t added = data.copy(joined.data() + kept, fix::kMaxMessageBytes);
    const size_t used = consume(*connection, {joined.data(), kept + added});
    if (used >= kept) {
      store(connection->partial_bytes, 0);
      data.remove_prefix(used - kept);
    } else {
      const size_t unchanged = used == 0 ? kept : 0;
      keep_partial(*connection, unchanged,
                   std::string_view(joined.data(), kept + added).substr(used + unchanged));
      data.remove_prefix(added);
    }
  }
  data.remove_prefix(consume(*connection, data));
  if (!data.empty()) keep_partial(*connection, 0, data);
}

// Returns how many bytes are used up. Less than a whole message is left.
size_t Matcher::consume(Connection& connection, std::string_view input) {
  Outbox outbox(history_, now_ms());
  SessionRules rules(sessions_, outbox, connection);
  size_t used = 0;
  while (used < input.size() && !connection.closing) {
    const fix::Frame frame = fix::next_frame(input.substr(used));
    if (frame.kind == fix::Frame::kIncomplete) return used;
    if (frame.kind == fix::Frame::kOversized) {
      rules.log_out(ShortText("Message is longer than ", fix::kMaxMessageBytes, " bytes").view());
    } else if (frame.kind == fix::Frame::kMessage) {
      const fix::Message message(input.substr(used, frame.size));
      if (connection.session == nullptr) {
        rules.log_on(message);
      } else {
        OrderEntry entry(market_, outbox, *connection.session);
        entry.prefetch(message, Prefetch::kBucket);
        if (rules.receive(message)) entry.handle(message);
        rules.confirm_logout_if_gap_is_closed();
      }
    }
    used += frame.size;
  }
  return input.size();
}

void Matcher::on_close(ccr_conn id) {
  Connection* connection = find_connection(id);
  if (connection == nullptr) return;
  connection->release_session();
  connections_.erase(*connection);
  connection_pool_.give_back(*connection);
}

void Matcher::on_timer() {
  Outbox outbox(history_, now_ms());
  connections_.for_each([&](Connection& connection) { SessionRules(sessions_, outbox, connection).tick(); });
  store(timer_running_, false);
  start_timer_if_needed();
}

Connection* Matcher::find_connection(ccr_conn id) const {
  return connections_.find(hash_of(id), [&](const Connection& connection) { return connection.id == id; });
}

void Matcher::start_timer_if_needed() {
  if (timer_running_ || connections_.size() == 0) return;
  store(timer_running_, true);
  ccr_set_timer(kTickMs * kNanosecondsPerMs);
}

}  // namespace ccr::matcher
