// What `ccr cp` asks of a program's layer, beyond a whole file. It travels in a kReadFile, whose data is
// otherwise a path. Guests use this too, so nothing allocates. docs/formats/program.md describes it.
#pragma once

#include <bit>

#include "base/page.h"
#include "base/wire.h"
#include "codec/diff.h"

namespace ccr::channel {

// The path follows, and then a piece of the file to put. Each may be sent again, if its answer was lost.
struct FileRequest {
  enum class Kind : uint8_t { kFollow, kTrim, kPut, kPutByForce };
  static constexpr size_t kLargestPiece = 56 * kKiB;  // that is put

  uint8_t mark = 0;  // no path begins so
  Kind kind = Kind::kFollow;
  uint16_t path_size = 0;
  uint32_t unused = 0;
  uint64_t sender = 0;  // which follower, or which upload
  uint64_t offset = 0;  // the follower has the bytes before it, or the piece goes there
  uint64_t digest = 0;  // of the follower's bytes
  uint64_t size = 0;    // of the whole upload
};

inline bool is_file_request(ByteView data) { return !data.empty() && data[0] == 0; }

// The reason follows, or else the file's bytes from the follower's offset.
struct FileAnswer {
  uint64_t is_refused = 0;
  uint64_t trimmed = 0;  // how many of the file's first bytes are freed
};

// Of a file's first bytes. Guests store it, so it can never change.
struct PrefixDigest {
  // A last page that is not whole is filled up with zeros.
  PrefixDigest and_page(const uint8_t* page) const {
    return {size + kPageSize, (std::rotl(value, 23) ^ codec::hash_page(page)) * 0x9e3779b97f4a7c15};
  }

  uint64_t size = 0;
  uint64_t value = 0;
};

}  // namespace ccr::channel
