#include "image/digest.h"

#include <mutex>

#include "base/hash.h"
#include "codec/diff.h"
#include "image/pages.h"
#include "image/threads.h"

namespace ccr::image {
namespace {

constexpr uint32_t kPagesPerRead = 16;
constexpr size_t kScanThreads = 2;  // a witness takes longer in any case

// One page's part of the sum. A hash of 0 is an empty slot, which stands for a hole.
Digest share_of(PageNumber page, uint64_t hash) {
  static const uint64_t zero_hash = codec::hash_page(Bytes(kPageSize).data());
  if (hash == 0 || hash == zero_hash) return 0;
  const std::array<uint64_t, 2> pair{page, hash};
  return checksum({reinterpret_cast<const uint8_t*>(pair.data()), sizeof pair});
}

auto cancelled() { return tl::unexpected(Error{"the digest was cancelled", ECANCELED}); }

}  // namespace

Result<Digest> digest_of(Snapshot& snapshot) {
  std::atomic<Digest> total = 0;
  CCR_TRY(snapshot.walk([&](BlockNumber block, const uint8_t* bytes) -> Result<> {
    Digest digest = 0;
    for (uint32_t page = 0; page < kPagesPerBlock; ++page) {
      digest += share_of(first_page(block) + page, codec::hash_page(bytes + page * kPageSize));
    }
    total += digest;
    return {};
  }));
  return total.load();
}

DigestScan::DigestScan(std::shared_ptr<const Image> image, std::span<uint64_t> table,
                       std::shared_ptr<const void> owner)
    : image_(std::move(image)), table_(table), owner_(std::move(owner)) {
  CCR_CHECK(table_.size() >= image_->page_count());
}

DigestScan::~DigestScan() { dispose(std::move(owner_)); }

// A process's scans take turns. Their threads queue for its mmap lock as they start, fault and end, and each
// is slow to get a core when the lock comes to it. An event loop that allocates waits behind all of them.
Result<> DigestScan::scan() {
  static std::mutex one_at_a_time;
  const std::lock_guard turn(one_at_a_time);
  std::mutex mutex;
  BlockNumber unclaimed = 0;
  const auto claim = [&] {
    const std::lock_guard lock(mutex);
    const BlockNumber block = image_->next_resident_block(unclaimed);
    unclaimed = block + 1;
    return block;
  };
  const auto hash_next = [&]() -> Result<bool> {
    if (cancelled_) return cancelled();
    const BlockNumber block = claim();
    if (block == image_->block_count()) return false;
    CCR_TRY(preserve(first_page(block), kPagesPerBlock));
    return true;
  };
  return repeat_in_parallel(Priority::kLow, hash_next,
                            std::min(kScanThreads, worker_count(image_->resident_bytes())));
}

Result<Digest> DigestScan::sum() const {
  Digest digest = 0;
  for (PageNumber page = 0; page < image_->page_count(); ++page) digest += share_of(page, slot(page).load());
  if (cancelled_) return cancelled();
  return digest;
}

Result<Digest> DigestScan::finish() {
  CCR_TRY(scan());
  return sum();
}

// A page that is torn by a write has its slot filled already, or will have it overwritten by the guest.
Result<> DigestScan::preserve(PageNumber first, uint32_t count) {
  std::array<uint8_t, kPagesPerRead * kPageSize> buffer;
  const PageNumber end = first + count;
  for (PageNumber page = first; page < end;) {
    if (slot(page).load() != 0) {
      ++page;
      continue;
    }
    const std::span<uint8_t> bytes = std::span(buffer).first(std::min(end - page, kPagesPerRead) * kPageSize);
    CCR_TRY(image_->read(page, bytes));
    for (size_t offset = 0; offset < bytes.size(); offset += kPageSize, ++page) {
      uint64_t empty = 0;
      slot(page).compare_exchange_strong(empty, codec::hash_page(&bytes[offset]));
    }
  }
  return {};
}

}  // namespace ccr::image
