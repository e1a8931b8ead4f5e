// The envelope of everything that a witness keeps: a magic number, a version, a size and a checksum.
#pragma once

#include <initializer_list>
#include <optional>

#include "base/file.h"
#include "base/rope.h"

namespace ccr::witness {

struct FrameType {
  uint32_t magic;
  uint64_t max_size;     // of the whole frame
  uint32_t version = 1;  // that is written, and the highest that is read
};

consteval uint32_t magic_of(std::string_view name) {
  return name[0] | name[1] << 8 | name[2] << 16 | name[3] << 24;
}

inline constexpr FrameType kManifestFrame{magic_of("ccwM"), 16 * kGiB};  // holds all unconfirmed output
inline constexpr FrameType kRecordFrame{magic_of("ccwR"), 16 * kMiB};
inline constexpr FrameType kSegmentFrame{magic_of("ccwS"), 4 * kKiB};
inline constexpr FrameType kBatchFrame{magic_of("ccwB"), 4 * kMiB};
inline constexpr FrameType kBlockFrame{magic_of("ccwI"), 2 * kMiB};
inline constexpr FrameType kStopgapFrame{magic_of("ccwG"), 4 * kMiB};

// Under a record with notaries. 0.4.0 refuses these, since it would ignore the rules that guard such a copy.
inline constexpr FrameType kManifestFrame2{kManifestFrame.magic, kManifestFrame.max_size, 2};
inline constexpr FrameType kRecordFrame2{kRecordFrame.magic, kRecordFrame.max_size, 2};

inline constexpr size_t kFrameHeaderSize = 24;

// A seed for the checksum that says where a frame belongs, so that a stale or misplaced one fails it.
uint64_t place_of(std::initializer_list<uint64_t> coordinates);

// Leaves room for the header. Append the payload, and then seal it.
void begin_frame(Bytes& frame);
Result<> seal_frame(const FrameType& type, uint64_t place, std::span<uint8_t> frame);

// The size of the frame that `bytes` begins with, if its header is a possible one.
std::optional<uint64_t> frame_size(const FrameType& type, ByteView bytes);
// The payload of that frame.
Result<ByteView> open_frame(const FrameType& type, uint64_t place, ByteView bytes);

// A file that is one frame, and is replaced whole.
Result<> write_frame_file(const Path& path, const FrameType& type, uint64_t place, ByteView payload);
Result<> write_frame_file(const Path& path, const FrameType& type, uint64_t place, const Rope& payload);
Result<Bytes> read_frame_file(const Path& path, const FrameType& type, uint64_t place);

}  // namespace ccr::witness
