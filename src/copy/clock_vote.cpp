#include "copy/clock_vote.h"

#include <algorithm>

#include "base/wire.h"

namespace ccr::copy {
namespace {

constexpr std::string_view kMagic = "TIME";
constexpr uint8_t kVersion = 1;
constexpr size_t kMaxSenderSize = 220;  // the whole fits a datagram

// The years 1970 to 2116 leave room for any offset and any timer.
bool is_usable(Duration time) { return time >= 0ns && time < Duration::max() / 2; }

// The other host read its clock at some moment between question and answer. Taking the moment that best fits
// `own` keeps the network's delay out of the result while clocks agree.
Duration offset_of(Duration reading, const ClockAnswer& answer, Duration own) {
  return std::clamp(own, reading - answer.arrived.time_since_epoch(),
                    reading - answer.asked.time_since_epoch());
}

}  // namespace

Bytes ClockMessage::encode() const {
  Bytes bytes;
  Writer writer(bytes);
  writer.raw(as_bytes(kMagic));
  writer.fixed(kVersion);
  writer.fixed(kind);
  writer.fixed(round);
  writer.fixed(wall);
  writer.fixed(agreed);
  writer.sized(as_bytes(std::string_view(sender).substr(0, kMaxSenderSize)));
  return bytes;
}

std::optional<ClockMessage> ClockMessage::decode(ByteView bytes) {
  Reader reader(bytes);
  if (as_text(reader.raw(kMagic.size())) != kMagic || reader.fixed<uint8_t>() != kVersion)
    return std::nullopt;
  ClockMessage message{reader.fixed<Kind>(), reader.fixed<uint64_t>(), reader.fixed<Duration>(),
                       reader.fixed<Duration>(), std::string(as_text(reader.sized()))};
  if (!reader.finished() || message.kind > Kind::kAnswer || !is_usable(message.wall) ||
      !is_usable(message.agreed)) {
    return std::nullopt;
  }
  return message;
}

std::optional<Duration> vote(Duration own, std::optional<Duration> held,
                             const std::vector<ClockAnswer>& answers) {
  if (answers.empty()) return held;
  std::vector<Duration> votes{own};
  for (const ClockAnswer& answer : answers) votes.push_back(offset_of(answer.message.wall, answer, own));
  if (const ClockAnswer& other = answers.front(); answers.size() == 1) {
    if (!held && other.message.agreed != 0ns) held = offset_of(other.message.agreed, other, own);
    if (held) votes.push_back(*held);
  }
  // Of two in the middle the earlier, since only a time that is behind can be put right at once.
  std::ranges::sort(votes);
  return votes[(votes.size() - 1) / 2];
}

}  // namespace ccr::copy
