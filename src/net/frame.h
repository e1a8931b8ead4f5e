// The bytes inside a link's encryption: frames, of which the first each way is a hello and its answer.
// Pure functions of untrusted input.
//
// Integers are little-endian. The link authenticates every byte, so a frame needs no checksum.
//   A frame: u32 size, and the payload. One over its limit ends the link.
//   The hello's payload: "CCRH", u16 lowest version, u16 highest, and a JSON object, at most 32 deep.
//   The answer's: "CCRA", u16 chosen version or 0 to refuse, and the reason as text.
// A dialer may send frames before the answer arrives, and writes those in its lowest version. A transfer of
// any size is a frame that holds its u64 size, and then frames that hold its bytes.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>
#include "base/json.h"

#include "base/bytes.h"
#include "base/error.h"

namespace ccr::net {

inline constexpr size_t kFrameHeaderSize = 4;
inline constexpr size_t kMaxFrameSize = 4 * kMiB;
inline constexpr size_t kMaxHelloSize = 256 * kKiB;

using Version = uint16_t;

struct VersionRange {
  Version lowest = 0;
  Version highest = 0;
};
inline constexpr VersionRange kSpokenVersions{5, 5};  // ccr 0.4.0 speaks up to 4

struct Hello {
  VersionRange versions;
  nlohmann::json body;  // an object
};

struct Answer {
  Version version = 0;  // 0 is a refusal
  std::string reason;
};

uint32_t frame_size(std::initializer_list<ByteView> parts);  // which must be within kMaxFrameSize
// Takes one frame's payload off the front. Nothing, and `bytes` as it was, if no whole frame is there.
Result<std::optional<ByteView>> take_frame(ByteView& bytes, size_t max_size);

Bytes encode_hello(const Hello& hello);
Result<Hello> decode_hello(ByteView payload);
Bytes encode_answer(const Answer& answer);
Result<Answer> decode_answer(ByteView payload);
Result<Version> choose_version(VersionRange ours, VersionRange theirs);  // the highest in both

std::string encode_json(const nlohmann::json& value);  // replaces invalid UTF-8
Result<nlohmann::json> decode_json(ByteView text);     // refuses deep nesting

}  // namespace ccr::net
