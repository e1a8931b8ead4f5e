#include "net/frame.h"

#include <algorithm>

#include "base/wire.h"

namespace ccr::net {
namespace {

constexpr uint32_t kHelloMagic = 0x48524343;   // "CCRH"
constexpr uint32_t kAnswerMagic = 0x41524343;  // "CCRA"
constexpr int kMaxJsonDepth = 32;

}  // namespace

uint32_t frame_size(std::initializer_list<ByteView> parts) {
  size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  CCR_CHECK(size <= kMaxFrameSize);
  return static_cast<uint32_t>(size);
}

Result<std::optional<ByteView>> take_frame(ByteView& bytes, size_t max_size) {
  Reader reader(bytes);
  const auto size = reader.fixed<uint32_t>();
  if (size > max_size) return fail("a frame has {} bytes, and the limit is {}", size, max_size);
  const ByteView payload = reader.raw(size);
  if (!reader.ok()) return std::nullopt;
  bytes = reader.rest();
  return payload;
}

Bytes encode_hello(const Hello& hello) {
  Bytes bytes;
  Writer writer(bytes);
  writer.fixed(kHelloMagic);
  writer.fixed(hello.versions.lowest);
  writer.fixed(hello.versions.highest);
  writer.raw(as_bytes(encode_json(hello.body)));
  return bytes;
}

Result<Hello> decode_hello(ByteView payload) {
  Reader reader(payload);
  const auto magic = reader.fixed<uint32_t>();
  const VersionRange versions{reader.fixed<Version>(), reader.fixed<Version>()};
  if (!reader.ok() || magic != kHelloMagic) return fail("the first frame is not a hello");
  nlohmann::json body = CCR_TRY(decode_json(reader.rest()));
  if (!body.is_object()) return fail("the hello is not a JSON object");
  return Hello{versions, std::move(body)};
}

Bytes encode_answer(const Answer& answer) {
  Bytes bytes;
  Writer writer(bytes);
  writer.fixed(kAnswerMagic);
  writer.fixed(answer.version);
  writer.raw(as_bytes(answer.reason));
  return bytes;
}

Result<Answer> decode_answer(ByteView payload) {
  Reader reader(payload);
  const auto magic = reader.fixed<uint32_t>();
  const auto version = reader.fixed<Version>();
  if (!reader.ok() || magic != kAnswerMagic) return fail("the first frame is not an answer to the hello");
  return Answer{version, std::string(as_text(reader.rest()))};
}

Result<Version> choose_version(VersionRange ours, VersionRange theirs) {
  const Version highest = std::min(ours.highest, theirs.highest);
  if (highest >= std::max(ours.lowest, theirs.lowest)) return highest;
  return fail("no protocol version in common: {} to {} were offered, and {} to {} are spoken{}",
              theirs.lowest, theirs.highest, ours.lowest, ours.highest,
              theirs.highest < ours.lowest ? ": upgrade all that runs ccr 0.4 or older" : "");
}

std::string encode_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<nlohmann::json> decode_json(ByteView text) {
  // Copying or printing a value recurses, so depth must be bounded before anyone does.
  bool too_deep = false;
  const auto keep = [&](int depth, nlohmann::json::parse_event_t, const nlohmann::json&) {
    too_deep |= depth > kMaxJsonDepth;
    return !too_deep;
  };
  auto value = nlohmann::json::parse(as_text(text), keep, /*allow_exceptions=*/false);
  if (too_deep) return fail("JSON is nested more than {} deep", kMaxJsonDepth);
  if (value.is_discarded()) return fail("malformed JSON");
  return value;
}

}  // namespace ccr::net
