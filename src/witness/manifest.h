// The root of a copy: who it is, the checkpoint that its image stands at, and where that image's blocks and
// the rest of the log are. Replacing this file is the one step that ends a fill or a merge.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/page.h"
#include "image/stored_copy.h"
#include "witness/log_reader.h"

namespace ccr::witness {

inline constexpr uint64_t kMaxImageBytes = uint64_t{UINT32_MAX} * kPageSize;

// Where the image file holds one block.
struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
  protocol::Index version = 0;  // the checkpoint that it was written for, or 0 for the first fill

  bool operator==(const Extent&) const = default;
};

struct Manifest {
  protocol::Member member;
  protocol::Spec spec;
  protocol::Checkpoint checkpoint;
  LogStart log_start;
  std::map<BlockNumber, Extent> blocks;  // the others are zeros
  image::BlocksAsOf filled_as_of;        // a fill, or a merge in steps, leaves blocks past the checkpoint
  protocol::Index exact_from = 0;  // before it, a fill or a merge may have left pages that the log replaces

  PageNumber page_count() const { return round_up(spec.image_bytes) / kPageSize; }
  BlockNumber block_count() const { return (spec.image_bytes + kBlockSize - 1) / kBlockSize; }
  protocol::Index earliest_snapshot() const { return std::max(checkpoint.position.index, exact_from); }
  uint64_t stored_bytes() const;

  Rope encode() const;
  static Result<Manifest> decode(ByteView encoded, const protocol::tcp::OnCopied& on_copied = {});
  static Result<Manifest> load(const Folder& folder);
};

// Replaces a copy's manifest. Any thread may call, and the calls block.
class ManifestFile {
 public:
  explicit ManifestFile(const Folder& folder, bool has_notaries = false)
      : path_(folder.manifest()), has_notaries_(has_notaries) {}

  Result<> save(const Manifest& manifest);
  Result<> raise_version();  // of the one on disk and all later ones, once the copy's record has notaries

 private:
  const Path path_;
  std::mutex mutex_;
  std::atomic<bool> has_notaries_;
};

}  // namespace ccr::witness
