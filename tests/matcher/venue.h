// A matcher on the fake runtime, and traders that talk to it. One venue exists at a time.
#pragma once

#include <gmock/gmock.h>

#include <chrono>
#include <vector>

#include "guests/matcher/matcher.h"
#include "tests/fake_runtime/fake_runtime.h"
#include "tests/fix/naive_fix.h"

namespace ccr::testing {

using namespace std::chrono_literals;
using Replies = std::vector<Fields>;

// The number of further chunks that the matcher's pools can get.
inline size_t chunks_left = SIZE_MAX;
// A larger `malloc` fails. The indexes grow by those.
inline size_t malloc_limit = SIZE_MAX;
inline size_t largest_malloc = 0;
// So many calls of `new` fail from now on.
inline size_t failing_news = 0;

std::string timestamp(std::chrono::milliseconds from_now = 0ms);

// Whether a reply has each of the fields. An empty value asks that the field be absent.
bool has_fields(const Fields& reply, const std::string& fields);
MATCHER_P(Has, fields, "") { return has_fields(arg, fields); }

// Matches exactly these replies, each by some of its fields.
template <typename... Texts>
auto Are(const Texts&... replies) {
  return ::testing::ElementsAre(Has(std::string(replies))...);
}

class Venue {
 public:
  explicit Venue(const matcher::Options& options = {});

  ccr_conn connect();
  void run_for(std::chrono::milliseconds time);
  void stall_for(std::chrono::milliseconds time);  // as in a failover: the clock jumps, then the timer fires
  void load(std::string saved);
  void upgrade();  // to a new matcher, through the saved state

  matcher::Matcher matcher;

 private:
  matcher::Options options_;
  ccr_conn last_connection_ = 0;
};

class Trader {
 public:
  Trader(Venue& venue, std::string name)
      : venue_(venue), name_(std::move(name)), connection_(venue.connect()) {}

  // Gives "35=0|112=x" its header. A header field in the text replaces the usual one, or if empty omits it.
  // Unless MsgSeqNum is given, the message takes the next number.
  std::string encode(const std::string& fields);

  // Each returns the replies that have come since the last call.
  Replies send(const std::string& fields) { return send_bytes(encode(fields)); }
  Replies send_bytes(std::string_view bytes);
  Replies log_on(const std::string& fields = "108=30") { return send("35=A|98=0|" + fields); }
  Replies request(const std::string& fields);  // adds TransactTime where it belongs
  Replies replies();

  Replies and_the_rest(Replies so_far);  // lets time pass, and adds what comes until nothing does

  void disconnect() { venue_.matcher.on_close(connection_); }
  void come_from(const std::string& peer) const { runtime.peers[connection_] = peer; }
  void reconnect();
  bool closed() const { return runtime.closed.contains(connection_); }

  uint64_t next_sequence = 1;

 private:
  Venue& venue_;
  std::string name_;
  ccr_conn connection_;
};

}  // namespace ccr::testing
