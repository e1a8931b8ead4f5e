// The image: compressed blocks, wherever there was room for them. A block that a manifest names is never
// overwritten, so a merge that is cut short has changed nothing. Several threads may read and write at once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "witness/manifest.h"

namespace ccr::witness {

using ManifestPtr = std::shared_ptr<const Manifest>;

class ImageFile {
 public:
  static Result<std::shared_ptr<ImageFile>> create(const Folder& folder);
  static Result<std::shared_ptr<ImageFile>> open(const Folder& folder, const Manifest& manifest);
  ImageFile(DirectFile file, const Folder& folder, uint64_t size)
      : file_(std::move(file)), copy_(folder.copy), disk_(folder.disk), size_(size) {}

  // Later writes may use any space that none of these names. No write may be running.
  void free_all_but(const std::vector<ManifestPtr>& manifests);
  // Right after that.
  Result<uint64_t> measure_gaps();  // how much of that space takes room on the disk
  Result<> give_gaps_back();

  Result<Extent> write(BlockNumber block, protocol::Index version, ByteView encoded, Pace& pace);
  // The encoded block, which lies in `buffer`.
  Result<ByteView> read(BlockNumber block, const Extent& extent, AlignedBuffer& buffer, Pace& pace) const;
  Result<> sync();  // after the last write
  uint64_t size() const { return size_; }
  uint64_t disk_bytes() const { return size_ - std::min(size_.load(), hole_bytes_.load()); }

 private:
  uint64_t allocate(uint64_t size);
  void grow_ahead();

  const DirectFile file_;
  const protocol::CopyId copy_;
  const std::shared_ptr<DiskBudget> disk_;
  std::atomic<uint64_t> size_;
  std::atomic<uint64_t> hole_bytes_ = 0;  // when the gaps were last measured

  std::mutex mutex_;
  std::multimap<uint64_t, uint64_t> gaps_;  // size to offset
  uint64_t end_ = 0;                        // all is free from here on
  uint64_t grown_to_ = 0;                   // ahead of the writes
  size_t writing_ = 0;
  std::condition_variable written_;
};

}  // namespace ccr::witness
