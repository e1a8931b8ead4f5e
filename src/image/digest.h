// What `ccr verify` compares: a sum over the pages that are not all zeros, so it depends neither on the order
// of reading nor on how zeros are stored.
//
// Each page adds the XXH3 of its number and its hash. Nothing pauses for it: a page's hash is saved before
// its first change after the epoch, and background threads hash the rest.
#pragma once

#include <atomic>

#include "image/blocks.h"
#include "image/image.h"

namespace ccr::image {

using Digest = uint64_t;

Result<Digest> digest_of(Snapshot& snapshot);  // blocks

// The digest of an image as it stood at one moment, taken while it goes on changing. The table has a slot for
// each page, all 0 at first. The image's writer stores a page's hash there before it first changes the page,
// and scan() fills the slots that are still 0. Any thread may make any call.
class DigestScan {
 public:
  // `owner` keeps `table` alive.
  DigestScan(std::shared_ptr<const Image> image, std::span<uint64_t> table,
             std::shared_ptr<const void> owner);
  ~DigestScan();

  // These block. For a live guest: scan(), wait for one more epoch to end, and then sum().
  Result<> scan();  // on several low-priority threads
  Result<Digest> sum() const;
  Result<Digest> finish();  // both at once, for a Mirror

  void cancel() { cancelled_ = true; }  // the calls above then fail soon

  // Fills the empty slots of these pages from what they hold now. A Mirror calls it before it changes them.
  Result<> preserve(PageNumber first, uint32_t count);

 private:
  std::atomic_ref<uint64_t> slot(PageNumber page) const { return std::atomic_ref(table_[page]); }

  std::shared_ptr<const Image> image_;
  std::span<uint64_t> table_;
  std::shared_ptr<const void> owner_;
  std::atomic<bool> cancelled_ = false;
};

}  // namespace ccr::image
