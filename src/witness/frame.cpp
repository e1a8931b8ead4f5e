#include "witness/frame.h"

#include "base/file_parts.h"
#include "base/hash.h"
#include "base/wire.h"

namespace ccr::witness {
namespace {

struct Header {
  uint32_t magic;
  uint32_t version;
  uint64_t size;      // with this header
  uint64_t checksum;  // of the payload
};
static_assert(sizeof(Header) == kFrameHeaderSize);

Result<Header> header_of(const FrameType& type, uint64_t payload_size, uint64_t checksum) {
  const uint64_t size = kFrameHeaderSize + payload_size;
  if (size > type.max_size) return fail("a frame of {} bytes is over the limit of {}", size, type.max_size);
  return Header{type.magic, type.version, size, checksum};
}

}  // namespace

uint64_t place_of(std::initializer_list<uint64_t> coordinates) {
  return checksum(
      {reinterpret_cast<const uint8_t*>(coordinates.begin()), coordinates.size() * sizeof(uint64_t)});
}

void begin_frame(Bytes& frame) { frame.assign(kFrameHeaderSize, 0); }

Result<> seal_frame(const FrameType& type, uint64_t place, std::span<uint8_t> frame) {
  const ByteView payload = frame.subspan(kFrameHeaderSize);
  const Header header = CCR_TRY(header_of(type, payload.size(), checksum(payload, place)));
  std::memcpy(frame.data(), &header, sizeof header);
  return {};
}

std::optional<uint64_t> frame_size(const FrameType& type, ByteView bytes) {
  const auto header = Reader(bytes).fixed<Header>();
  if (header.magic != type.magic || header.size < sizeof header || header.size > type.max_size)
    return std::nullopt;
  return header.size;
}

Result<ByteView> open_frame(const FrameType& type, uint64_t place, ByteView bytes) {
  if (!frame_size(type, bytes)) return fail("its header is damaged");
  const auto header = Reader(bytes).fixed<Header>();
  if (header.version == 0 || header.version > type.version) {
    const std::string message =
        fmt::format("it has version {}, and this ccr reads {}", header.version, type.version);
    return tl::unexpected(Error{message, ENOTSUP});
  }
  if (header.size > bytes.size()) return fail("it is cut short");
  const ByteView payload = bytes.first(header.size).subspan(sizeof header);
  if (checksum(payload, place) != header.checksum) return fail("it fails its checksum");
  return payload;
}

Result<> write_frame_file(const Path& path, const FrameType& type, uint64_t place, ByteView payload) {
  return write_frame_file(path, type, place, Rope(Bytes(payload.begin(), payload.end())));
}

Result<> write_frame_file(const Path& path, const FrameType& type, uint64_t place, const Rope& payload) {
  Bytes header;
  Writer(header).fixed(CCR_TRY(header_of(type, payload.size(), payload.checksum(place))));
  std::vector<ByteView> parts = payload.parts();
  parts.insert(parts.begin(), header);
  return replace_file_by_parts(path, parts);
}

Result<Bytes> read_frame_file(const Path& path, const FrameType& type, uint64_t place) {
  Bytes frame = CCR_TRY(read_file(path, type.max_size));
  const Result<ByteView> payload = open_frame(type, place, frame);
  if (!payload) {
    const Error& error = payload.error();
    return tl::unexpected(Error{fmt::format("cannot use {}: {}", path.string(), error.message), error.code});
  }
  frame.resize(kFrameHeaderSize + payload->size());
  frame.erase(frame.begin(), frame.begin() + kFrameHeaderSize);
  return frame;
}

}  // namespace ccr::witness
