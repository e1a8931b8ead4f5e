#include "image/mirror.h"

#include <emmintrin.h>

#include "base/time.h"

namespace ccr::image {
namespace {

using Kind = codec::Change::Kind;

constexpr Duration kTimeSlice = 500us;
constexpr size_t kChangesPerClockRead = 32;
// Each page is a miss in the cache and in the TLB, so several are kept on their way at once.
constexpr size_t kPrefetchDistance = 16;

// Past the cache, so that the page's old contents need not be read first. That takes two fifths of the time.
// Other threads are sure to see it only after _mm_sfence.
void stream_page(const uint8_t* contents, uint8_t* page) {
#pragma GCC unroll 4
  for (size_t at = 0; at < kPageSize; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(page + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(contents + at)));
  }
}

}  // namespace

Result<std::shared_ptr<Mirror>> Mirror::to_fill(std::shared_ptr<Image> image, Room room) {
  Mapping states = CCR_TRY(Mapping::map(-1, image->page_count()));
  auto target = CCR_TRY(MappedImage::map(std::move(image), std::move(room)));
  return std::shared_ptr<Mirror>(new Mirror(std::move(target), std::move(states)));
}

Mirror::Mirror(std::unique_ptr<MappedImage> target, Mapping page_states)
    : target_(std::move(target)), fill_(*target_, std::move(page_states)) {}

Mirror::~Mirror() { cancel(); }

Result<bool> Mirror::apply(const protocol::Entry& entry) {
  if (!cursor_) {
    // A fill and a digest go by pages.
    const PageNumber page_count = image()->page_count();
    const auto changes = CCR_TRY(exact_ && digest_.expired() ? decoder_.decode_flat(entry.pages(), page_count)
                                                             : decoder_.decode(entry.pages(), page_count));
    cursor_ = Cursor{entry.position.index, entry.body, changes};
  }
  Result<bool> is_done = apply_changes(*cursor_, digest_.lock().get());
  _mm_sfence();
  if (is_done != true) return is_done;
  cursor_.reset();
  if (!exact_) {
    exact_ = fill_.finished() && entry.position.ends_epoch != 0;
    fill_.note_applied(entry.position.index);
  }
  return true;
}

Result<bool> Mirror::apply_changes(Cursor& cursor, DigestScan* digest) {
  const Time deadline = Clock::now() + kTimeSlice;
  std::span<const codec::Change>& changes = cursor.changes;
  for (const codec::Change& change : changes.first(std::min(kPrefetchDistance, changes.size())))
    prefetch(change);
  for (size_t step = 1; !changes.empty(); ++step) {
    if (changes.size() > kPrefetchDistance) prefetch(changes[kPrefetchDistance]);
    const codec::Change& change = changes.front();
    bool done = true;
    if (change.kind == Kind::kLines) {
      CCR_TRY(target_->write_lines(change.payload));
    } else if (change.kind == Kind::kCheck) {
      CCR_TRY(check_page(cursor.index, change));
    } else {
      done = CCR_TRY(change.kind == Kind::kZero ? zero_some(change, cursor.zeroed, digest)
                                                : write_page(change, digest));
    }
    if (done) changes = changes.subspan(1);
    const bool read_clock =
        change.kind == Kind::kZero || change.kind == Kind::kLines || step % kChangesPerClockRead == 0;
    if (read_clock && Clock::now() > deadline) break;
  }
  return changes.empty();
}

Result<bool> Mirror::write_page(const codec::Change& change, DigestScan* digest) {
  if (!exact_) {
    if (change.kind == Kind::kPatch && fill_.state_of(change.page) == Fill::PageState::kMissing) return true;
    if (!fill_.settle(change.page)) return false;
  }
  if (digest != nullptr) CCR_TRY(digest->preserve(change.page, 1));
  if (!target_->is_mapped(change.page)) CCR_TRY(target_->populate(change.page, 1));
  if (change.kind == Kind::kWhole && exact_ && digest == nullptr) {  // so no other thread is at work on it
    stream_page(change.payload.data(), target_->address(change.page));
  } else {
    CCR_TRY(decoder_.apply(change, target_->address(change.page)));
  }
  return true;
}

// Goes on for a block's worth of pages at most.
Result<bool> Mirror::zero_some(const codec::Change& change, uint32_t& zeroed, DigestScan* digest) {
  const PageNumber first = change.page + zeroed;
  const uint32_t limit = std::min<uint32_t>(change.count - zeroed, kPagesPerBlock);
  uint32_t count = exact_ ? limit : 0;
  while (count < limit && fill_.settle(first + count)) ++count;
  if (count > 0) {
    if (digest != nullptr) CCR_TRY(digest->preserve(first, count));
    CCR_TRY(target_->clear(first, count));
  }
  zeroed += count;
  if (zeroed < change.count) return false;
  zeroed = 0;
  return true;
}

Result<> Mirror::check_page(protocol::Index index, const codec::Change& change) {
  if (!exact_) return {};
  const auto check = [&](uint8_t* page) {
    const Result<> checked = decoder_.apply(change, page);
    return checked ? checked : doubt_.pass_over(index, checked.error());
  };
  if (target_->is_mapped(change.page)) return check(target_->address(change.page));
  std::array<uint8_t, kPageSize> contents;
  CCR_TRY(image()->read(change.page, contents));
  return check(contents.data());
}

// A prefetch never faults, so holes are safe.
void Mirror::prefetch(const codec::Change& change) const {
  if (change.kind != Kind::kLines && change.kind != Kind::kWhole)
    codec::prefetch(change, target_->address(change.page));
}

Result<std::shared_ptr<DigestScan>> Mirror::begin_digest() {
  CCR_CHECK(!cursor_);
  if (!filled()) return fail("the copy is still being filled");
  const size_t slots = image()->page_count();
  auto table = std::make_shared<Mapping>(CCR_TRY(Mapping::map(-1, slots * sizeof(uint64_t))));
  auto digest = std::make_shared<DigestScan>(
      image(), std::span(reinterpret_cast<uint64_t*>(table->data()), slots), table);

  const std::lock_guard lock(digest_mutex_);
  if (cancelled_) return fail("the copy was given up");
  if (const auto earlier = digest_.lock()) earlier->cancel();
  digest_ = digest;
  return digest;
}

bool Mirror::filled() const { return fill_.finished(); }

void Mirror::cancel() {
  fill_.cancel();
  const std::lock_guard lock(digest_mutex_);
  cancelled_ = true;
  if (const auto digest = digest_.lock()) digest->cancel();
}

Result<Fill*> Mirror::fill() {
  if (filled()) return fail("the copy is complete already");
  return &fill_;
}

Result<> Mirror::seed(const protocol::Checkpoint& start) {
  return CCR_TRY(fill())->seed(start.position.index);
}

Result<> Mirror::put(const BlockRun& run) { return CCR_TRY(fill())->put(run); }

Result<> Mirror::catch_up(protocol::Index index) { return CCR_TRY(fill())->await(index); }

Result<> Mirror::finish() { return CCR_TRY(fill())->finish(); }

bool Mirror::has_old_pages() const { return fill_.has_old_pages(); }

Result<PageHashes> Mirror::hash_old_pages(BlockNumber block, uint64_t key) {
  return CCR_TRY(fill())->hash_old_pages(block, key);
}

}  // namespace ccr::image
