// How much of one connection's input may be on its way through a guest. Pure; one thread.
//
// A gateway's clients share one ordered stream, and what has entered it cannot be overtaken. Nor does input
// show what it will cost: 20 bytes may ask for a megabyte. So a connection earns its window as its input is
// answered, and a burst that is larger than the window begins with a small sample. The window slides with
// each answer: one that opened in jumps would bunch a backlog, and each bunch silences the other connections.
// journal/greedy-clients.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>
#include <list>

#include "base/bytes.h"
#include "base/time.h"

namespace ccr::pacing {

class Ration {
 public:
  // This much is always trusted. Behind a backlog each further piece of a request would wait for all of it.
  static constexpr uint64_t kUsualRequest = 4 * kKiB;

  Ration() = default;
  explicit Ration(uint64_t earned) : earned_(earned) {}
  uint64_t earned() const { return earned_; }
  // After a takeover, which has lost what it had earned. A sample would cost that backlog three rounds.
  void expect_backlog();
  void excuse_burst() { expects_backlog_ = true; }  // the next one has waited for its window

  // Offsets are those of the gateway's input stream.
  void on_passed(size_t bytes, uint64_t end_offset);
  void on_output(size_t bytes);
  void on_taken(size_t bytes) { owed_ -= std::min<uint64_t>(owed_, bytes); }  // output, by the client
  void on_answered(uint64_t offset);      // all output that the input up to there caused has come
  void on_burst(size_t bytes, Time now);  // that much was read at once, with nothing left over from before

  bool is_at_rest() const { return in_flight_ == 0; }
  // False during a sample, and while the guest seems to be taking long requests, which it answers seldom.
  bool has_short_requests() const { return has_short_requests_; }
  uint64_t window() const;
  size_t room() const;
  // Output that came while its input was under way, less all that it has taken since. What else waits for it,
  // such as the fills of others' orders, must not keep it from being heard.
  uint64_t owed() const { return owed_; }

  // The output that this much input is likely to cause, beyond that of any ordinary exchange.
  uint64_t cost_of(size_t bytes) const { return bytes * cost_per_byte_; }
  uint64_t cost_in_flight() const { return cost_of(in_flight_); }

 private:
  struct Piece {
    uint64_t bytes = 0;
    uint64_t end_offset = 0;
  };

  void follow_flow(size_t bytes, Duration gap);
  void learn(uint64_t bytes, uint64_t round_bytes);

  uint64_t in_flight_ = 0;
  Piece newest_;
  std::list<Piece> earlier_;  // usually none, and then nothing is allocated
  uint64_t earned_ = kUsualRequest;
  uint64_t sample_ = 0;      // takes the place of earned_ unless it is 0
  uint64_t unanswered_ = 0;  // input that the guest has taken since its last output
  uint64_t output_ = 0;      // since the last answer
  uint64_t owed_ = 0;
  uint64_t recent_input_ = 0;
  uint64_t recent_output_ = 0;
  uint64_t cost_per_byte_ = 0;
  uint64_t flow_ = 0;  // input that was answered in about the last tenth of a second
  Time last_burst_{};
  bool expects_backlog_ = false;
  bool has_short_requests_ = true;
};

}  // namespace ccr::pacing
