// Feeds a matcher lines of input, and checks that all it sends is well-formed FIX.
//
// A line's first byte chooses what the rest is: raw bytes, a tick, a reconnection, an order, or a MsgType and
// fields (parted by '|') that get a valid header and checksum, so that the fuzzer reaches the order book.
// The input's size chooses the matcher's flags.
#include <cstdlib>
#include <cstring>
#include <string>

#include "guests/fix/builder.h"
#include "guests/fix/message.h"
#include "guests/matcher/matcher.h"

namespace {

using namespace ccr;

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr size_t kMaxFieldsBytes = 4000;

int64_t now_ms = kStartMs;

class Client {
 public:
  explicit Client(matcher::Matcher& matcher) : matcher_(matcher) { connect(); }

  void run(std::string_view line) {
    if (line.size() < 2) return;
    const std::string_view rest = line.substr(1);
    if (line[0] == 'r') {
      matcher_.on_data(connection_, rest);
    } else if (line[0] == 't') {
      now_ms += 100 * static_cast<uint8_t>(rest[0]);
      matcher_.on_timer();
    } else if (line[0] == 'c') {
      matcher_.on_close(connection_);
      connect();
    } else if (line[0] == 'o' && rest.size() >= 7) {
      send("DDFGH"[static_cast<uint8_t>(rest[0]) % 5], order_fields(rest.substr(1)));
    } else {
      send(rest[0], std::string(rest.substr(1, kMaxFieldsBytes)));
    }
  }

 private:
  void connect() {
    matcher_.on_open(++connection_);
    send(fix::msg_type::kLogon, connection_ % 4 == 3 ? "98=0|108=1|554=guess" : "98=0|108=1|554=banana");
  }

  static std::string order_fields(std::string_view seed) {
    const auto digit = [&](size_t place, int choices) {
      return std::to_string(1 + static_cast<uint8_t>(seed[place]) % choices);
    };
    std::string fields = "11=" + digit(0, 9) + "|55=S0|54=" + digit(1, 2);
    if (seed[2] % 2 == 0) fields += "|41=" + digit(3, 9);
    fields += "|60=20270101-00:00:00|38=" + digit(4, 9);
    if (seed[2] % 3 != 0) fields += "|40=2|44=" + digit(5, 20);
    return fields += seed.substr(6, kMaxFieldsBytes);
  }

  void send(char type, std::string fields) {
    if (!fields.empty()) fields += '|';
    for (char& byte : fields) byte = byte == '|' ? fix::kSoh : byte;
    fix::Builder message(type, {"FUZZ", matcher::kCompId, ++sequence_, now_ms});
    matcher_.on_data(connection_, message.append(fields).finish());
  }

  matcher::Matcher& matcher_;
  ccr_conn connection_ = 0;
  uint64_t sequence_ = 0;
};

}  // namespace

// A reply that echoes a long field may pass the limit on what the matcher reads.
void ccr_send(ccr_conn /*conn*/, const void* data, size_t size) {
  if (size > fix::kMaxMessageBytes) return;
  const std::string_view bytes(static_cast<const char*>(data), size);
  const fix::Frame frame = fix::next_frame(bytes);
  if (frame.kind != fix::Frame::kMessage || frame.size != size || fix::Message(bytes).violation())
    std::abort();
}

void ccr_close(ccr_conn /*conn*/) {}
const char* ccr_peer(ccr_conn conn) { return conn % 2 == 0 ? "10.0.0.1:1" : ""; }
void ccr_publish(const char* /*address*/, const void* /*data*/, size_t /*size*/) {}
void ccr_set_timer(uint64_t /*after_ns*/) {}
uint64_t ccr_now_ns() { return now_ms * 1'000'000; }
void ccr_store(void* to, const void* from, size_t size) { std::memmove(to, from, size); }

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  now_ms = kStartMs;
  matcher::credentials.clear();
  if (size % 3 == 0)
    matcher::credentials.parse("FUZZ:$5$rounds=1000$sea$LKt6nM4uNHKIzOip4YtDw6Azdme874KpzZCSim8.OX.");
  matcher::Matcher matcher(
      {.symbols = 2, .history_bytes = matcher::History::kMinBytes, .cancel_on_disconnect = size % 2 == 0});
  Client client(matcher);
  for (std::string_view input(reinterpret_cast<const char*>(data), size); !input.empty();) {
    const std::string_view line = input.substr(0, input.find('\n'));
    client.run(line);
    input.remove_prefix(std::min(line.size() + 1, input.size()));
  }
  return 0;
}
