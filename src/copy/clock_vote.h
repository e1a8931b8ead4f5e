// How a host turns several clocks into one time, and the datagrams that carry them. No I/O. A clock is given
// as its offset: the Unix time that it shows, less this machine's monotonic time. See journal/clock.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace ccr::copy {

// It travels as "TIME", a byte for the version, 1, and one for the kind; `round`, `wall` and `agreed` in 8
// little-endian bytes each, the last two as nanoseconds; and `sender`, of up to 220 bytes, after its size as
// a varint.
struct ClockMessage {
  enum class Kind : uint8_t { kQuestion, kAnswer };

  Kind kind = Kind::kQuestion;
  uint64_t round = 0;  // random; an answer repeats it
  Duration wall{};     // Unix time by the sender's own clock
  Duration agreed{};   // Unix time as the sender gives it to guests, or 0 if it has none
  std::string sender;  // its address

  Bytes encode() const;
  static std::optional<ClockMessage> decode(ByteView bytes);
};

struct ClockAnswer {
  ClockMessage message;
  Time asked;
  Time arrived;
};

// The middle one of this host's clock and those that answered. `held` is the last result, which decides
// between two clocks, and is kept if none answered: a clock that nobody has checked is never believed.
// With nothing held, as after a power cut, the earlier of two clocks wins.
std::optional<Duration> vote(Duration own, std::optional<Duration> held,
                             const std::vector<ClockAnswer>& answers);

}  // namespace ccr::copy
