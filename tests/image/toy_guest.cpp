#include "tests/image/toy_guest.h"

#include <numeric>
#include <thread>

#include "base/file.h"
#include "base/time.h"
#include "image/pages.h"
#include "image/threads.h"

namespace ccr::image {
namespace {

constexpr size_t kWritesPerEpoch = 24;
constexpr size_t kChecksPerEpoch = 8;

void write_lines(codec::DeltaWriter& delta, PageNumber page, const Bytes& before, const Bytes& after) {
  std::array<codec::LineNumber, kLinesPerPage> lines;
  std::iota(lines.begin(), lines.end(), page * kLinesPerPage);
  const uintptr_t image = reinterpret_cast<uintptr_t>(after.data()) - page * kPageSize;
  delta.logged_lines(lines, before.data(), reinterpret_cast<const uint8_t*>(image));
}

}  // namespace

Bytes contents_of(const Image& image) {
  Bytes contents(image.size());
  must(image.read(0, contents));
  return contents;
}

std::shared_ptr<Image> copy_of(const Image& image) {
  auto copy = must(Image::create(image.size()));
  must(write_at(copy->fd(), contents_of(image), 0));
  return copy;
}

protocol::Entry entry_after(const protocol::Position& previous,
                            const std::function<void(codec::DeltaWriter&)>& write) {
  Bytes raw(codec::kMaxRawDeltaSize);
  codec::DeltaWriter delta(raw, codec::best_simd());
  write(delta);
  Bytes encoded;
  must(codec::Encoder().encode({raw.data(), delta.size()}, UINT32_MAX, codec::Effort::kLight, encoded,
                               codec::Checks::kSent,
                               previous.index % 2 == 0 ? codec::Form::kFlat : codec::Form::kSplit));
  return protocol::Entry::after(previous, 1, true, encoded, {});
}

Result<> apply_whole(Mirror& mirror, const protocol::Entry& entry) {
  while (!CCR_TRY(mirror.apply(entry))) std::this_thread::yield();
  return {};
}

std::shared_ptr<Mirror> mirror_of(const std::shared_ptr<Image>& image, const Room& room) {
  auto mirror = must(Mirror::to_fill(image, room));
  must(mirror->seed({}));
  for (BlockNumber block = 0; block < image->block_count(); ++block) {
    BlockRun run{.first = block};
    if (image->next_resident_block(block) == block) run.kept = must(mirror->hash_old_pages(block, 0)).pages;
    must(mirror->put(run));
  }
  must(mirror->finish());
  must(apply_whole(*mirror, entry_after({}, [](codec::DeltaWriter&) {})));  // it is exact from an epoch's end
  return mirror;
}

ToyGuest::ToyGuest(uint64_t seed, BlockNumber block_count)
    : random_(seed), image_(must(Image::create(block_count * kBlockSize))) {
  for (BlockNumber block = 0; block < block_count; ++block) {
    const uint64_t percent_used = std::array{100, 100, 30, 0, 0}[random_() % 5];
    for (PageNumber page = first_page(block); page < first_page(block + 1); ++page) {
      if (random_() % 100 < percent_used) write(page, random_page());
    }
  }
}

protocol::Position ToyGuest::position() const {
  const std::lock_guard lock(mutex_);
  return position_;
}

protocol::Entry ToyGuest::run_epoch() {
  const std::lock_guard lock(mutex_);
  protocol::Entry entry = entry_after(position_, [&](codec::DeltaWriter& delta) {
    for (size_t check = 0; check < kChecksPerEpoch; ++check) {
      const PageNumber page = pick_page();
      delta.check(page, codec::hash_page(read(page).data()));
    }
    if (random_() % 8 == 0) free_pages(delta);
    write_pages(delta);
  });
  position_ = entry.position;
  return entry;
}

protocol::Index ToyGuest::set_window(PageNumber first, PageNumber end) {
  const std::lock_guard lock(mutex_);
  window_first_ = first;
  window_end_ = end;
  return position_.index;
}

void ToyGuest::begin_digest(std::span<uint64_t> table) {
  const std::lock_guard lock(mutex_);
  digest_table_ = table;
}

Bytes ToyGuest::read(PageNumber page) const {
  Bytes contents(kPageSize);
  must(image_->read(page, contents));
  return contents;
}

void ToyGuest::write(PageNumber page, ByteView contents) {
  must(write_at(image_->fd(), contents, page * kPageSize));
}

Bytes ToyGuest::random_page() {
  Bytes contents;
  for (Writer writer(contents); contents.size() < kPageSize;) writer.fixed(random_() & 0xffffffff);
  return contents;
}

PageNumber ToyGuest::pick_page() {
  if (window_end_ > window_first_ && random_() % 2 == 0) {
    return window_first_ + random_() % (window_end_ - window_first_);
  }
  return random_() % image_->page_count();
}

void ToyGuest::preserve(PageNumber page) {
  if (digest_table_.empty() || !preserved_.insert(page).second) return;
  std::atomic_ref<uint64_t>{digest_table_[page]}.store(codec::hash_page(read(page).data()));
}

void ToyGuest::free_pages(codec::DeltaWriter& delta) {
  const PageNumber first = pick_page();
  const uint32_t count =
      std::min<uint32_t>(1 + random_() % (random_() % 8 == 0 ? 600 : 8), image_->page_count() - first);
  for (PageNumber page = first; page < first + count; ++page) preserve(page);
  must(image_->clear(first, count));
  delta.zero(first, count);
}

void ToyGuest::write_pages(codec::DeltaWriter& delta) {
  std::map<PageNumber, Bytes> before;
  while (before.size() < kWritesPerEpoch) {
    const PageNumber page = pick_page();
    preserve(page);
    if (before.try_emplace(page, read(page)).second) write(page, random_page());
  }
  std::this_thread::sleep_for(100us);
  for (const auto& [page, old] : before) {
    const uint64_t fate = random_() % 4;
    Bytes after = fate == 0 ? random_page() : old;
    if (fate == 1) after[random_() % kPageSize] += 1;
    write(page, after);
    if (page >= window_first_ && page < window_end_ && sent_whole_.insert(page).second) {
      delta.whole(page, after.data());
    } else if (fate == 1 && page % 2 == 0) {
      write_lines(delta, page, old, after);
    } else {
      delta.page(page, old.data(), after.data());
    }
  }
}

Result<> ToySnapshot::walk(const Visit& visit) {
  std::atomic<BlockNumber> next = 0;
  return repeat_in_parallel(Priority::kNormal, [&]() -> Result<bool> {
    const BlockNumber block = next++;
    if (block >= contents_.size() / kBlockSize) return false;
    if (block == broken_) return fail("the disk broke");
    const uint8_t* bytes = &contents_[block * kBlockSize];
    if (nonzero_pages(bytes).any()) CCR_TRY(visit(block, bytes));
    return true;
  });
}

}  // namespace ccr::image
