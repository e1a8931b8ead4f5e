// Feeds arbitrary bytes to all that parses the inside of a link. What parses must survive a round trip.
#include "net/frame.h"

namespace ccr::net {
namespace {

void parse_payload(ByteView payload) {
  if (const Result<Hello> hello = decode_hello(payload)) {
    CCR_CHECK(decode_hello(encode_hello(*hello)).value().body == hello->body);
    if (const Result<Version> version = choose_version(kSpokenVersions, hello->versions)) {
      CCR_CHECK(*version >= kSpokenVersions.lowest && *version <= kSpokenVersions.highest);
    }
  }
  if (const Result<Answer> answer = decode_answer(payload)) {
    CCR_CHECK(std::ranges::equal(encode_answer(*answer), payload));
  }
  if (const auto value = decode_json(payload))
    CCR_CHECK(decode_json(as_bytes(encode_json(*value))).has_value());
}

void parse_stream(ByteView stream) {
  while (true) {
    const size_t before = stream.size();
    const std::optional<ByteView> frame = take_frame(stream, kMaxFrameSize).value_or(std::nullopt);
    CCR_CHECK(before - stream.size() == (frame ? kFrameHeaderSize + frame->size() : 0));
    if (!frame) return;
    parse_payload(*frame);
  }
}

}  // namespace
}  // namespace ccr::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::net::parse_payload({data, size});
  ccr::net::parse_stream({data, size});
  return 0;
}
