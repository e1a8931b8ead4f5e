#include "guest/tracker.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "guest/own_stacks.h"
#include "guest/sort_pages.h"
#include "guest/store_decoder.h"

extern "C" [[gnu::weak]] const char kInstrumentedMark[] asm(CCR_MARK_SYMBOL);

namespace ccr::guest {
namespace {

using channel::DirtyPage;
using channel::kPoolPages;
using channel::PageRun;

// A fault that follows this many open pages opens as many again, up to the limit.
constexpr uint8_t kSequentialStreak = 2;
constexpr uint8_t kMaxStreak = 32;
// Passing over this many protected pages costs less than another system call.
constexpr PageNumber kProtectGap = 16;
// Each kept page adds a comparison to every pause. With their pre-images, this many fill a core's cache.
constexpr uint8_t kLeaseEpochs = 8;
constexpr size_t kMaxKeptPages = 128;
constexpr int kNoLine = 0x80;  // in each byte of a tag: no address is within a line of minus that

// Not __builtin_prefetch: GCC takes a function that does nothing else for pure, and drops calls to it.
void prefetch_line(const uint8_t* line) { asm volatile("prefetcht0 %0" : : "m"(*line)); }

constexpr auto copy_line = [](uint8_t* to, const uint8_t* from) { std::memcpy(to, from, kLineSize); };

// Writes to each page without changing it, and so never gets past a forbidden one.
void fault_at_forbidden_page(uintptr_t to, size_t size) {
  for (uintptr_t byte = to; byte < to + size; byte = (byte & -kPageSize) + kPageSize)
    asm volatile("orb $0, (%0)" : : "r"(byte) : "memory");
}

void count_fault(greg_t instruction) {
  std::atomic<uint64_t>& faults = shared().status.faults;
  shared().fault_ring.instructions[faults.load() % channel::FaultRing::kSize].store(
      static_cast<uint32_t>(instruction), std::memory_order_relaxed);  // a static program is below 2 GiB
  count(faults);
}

}  // namespace

void Tracker::start() {
  tracked_size_ = image_.layout().size;
  unguarded_size_ = has_layer() ? 0 : tracked_size_;
  line_table().alias_offset = alias_offset_;
  if (kInstrumentedMark != nullptr) line_table().limit = base_ + tracked_size_;
}

void Tracker::forget_lines() { std::memset(line_table().tags, kNoLine, sizeof line_table().tags); }

// An open page has its whole pre-image, so it can go on as one that declared stores have written.
void Tracker::shut(PageRun run) {
  if (tracked_size_ == 0) return;
  off_state([run, this] {
    bool is_any_open = is_releasing_;
    for (PageNumber page = run.first; page < run.first + run.count; ++page) {
      if (streak_of(page) == 0) continue;
      DirtyPage& dirty = log().dirty[touch(page)];
      dirty.streak = dirty.lease = 0;
      is_any_open = true;
    }
    if (is_any_open) image_.protect_again(run);
    for (uintptr_t& tag : line_table().tags) {
      if (-tag - base_ - run.first * kPageSize < run.count * kPageSize)
        std::memset(&tag, kNoLine, sizeof tag);
    }
  });
}

bool Tracker::handle_fault(uintptr_t address, mcontext_t& context) {
  const uintptr_t offset = address - base_;
  if (offset >= tracked_size_) return false;
  const auto page = static_cast<PageNumber>(offset / kPageSize);
  if (streak_of(page) != 0 || is_forbidden(address, 1)) return false;
  count_fault(context.gregs[REG_RIP]);
  if (log().dirty_count + kMaxStreak > kPoolPages) spill_keeping_lines();

  // A page that is written again and again is cheaper to compare in each epoch than to fault on.
  const bool hot = hot_pages_.note_fault(page);
  if (!hot && !is_releasing_ && finish_store(page, context)) return true;
  open(page);
  if (hot) log().dirty[touch(page)].lease = kLeaseEpochs;
  return true;
}

// On a stack that is state, a fault can come between a store's declaration and the store itself.
void Tracker::spill_keeping_lines() {
  const LineTable before = line_table();
  spill_();
  for (const uintptr_t tag : before.tags) ccr_prepare_store(-tag, 1);
}

// A spill among them would forget the first.
void Tracker::declare_lines(std::span<const uintptr_t> lines) {
  off_state([=, this] {
    if (log().dirty_count + lines.size() >= kPoolPages) spill_();
    for (const uintptr_t line : lines) ccr_prepare_store(line, 1);
  });
}

// Opening a page, copying it, comparing it and protecting it again cost more than the fault itself. So a
// store that is likely to be the page's only one is made here, as a declared store, and the page stays
// protected.
bool Tracker::finish_store(PageNumber page, mcontext_t& context) {
  if (const uint16_t entry = table_[find_slot(page)]; entry != 0) {
    sites_.note_wrong(finished_by_[entry - 1]);
    return false;
  }
  const bool may_be_sweep = table_[find_slot(page - 1)] != 0;  // which open() serves many pages at a time
  const StoreSites::Site site = StoreSites::site_of(context.gregs[REG_RIP]);
  if (may_be_sweep || !sites_.predict_alone(site)) return false;
  const std::optional<DecodedStore> decoded = decode_store(context);
  const auto start = reinterpret_cast<uintptr_t>(image_.page(page));
  if (!decoded || decoded->address - start > kPageSize - decoded->size) return false;

  // Another store may have been checked and not yet made. Only its tag gets it declared again after a reset.
  const uintptr_t first = decoded->address, last = first + decoded->size - 1;
  const std::pair tags{tag_of(first), tag_of(last)};
  store(reinterpret_cast<void*>(first), decoded->bytes, decoded->size);
  std::tie(tag_of(first), tag_of(last)) = tags;
  context.gregs[REG_RIP] = static_cast<greg_t>(decoded->next_instruction);
  finished_by_[touch(page)] = site;
  return true;
}

void Tracker::open(PageNumber first) {
  // The lines arrive while the kernel works.
  for (size_t offset = 0; offset < kPageSize; offset += kLineSize) prefetch_line(image_.page(first) + offset);
  const uint8_t streak = streak_of(first - 1);
  const uint32_t limit =
      streak < kSequentialStreak ? 1 : std::min<uint32_t>(streak, image_.page_count() - first);
  PageRun run{first, 1};
  while (run.count < limit && !begins_free_run_(first + run.count) &&
         !is_forbidden(base_ + (first + run.count) * kPageSize, 1))
    ++run.count;
  // First, so that reading a page that is not mapped yet maps it writable, and the store faults no more.
  image_.unprotect(run);
  // Linux 7.3 leaves them read-only, for one more fault each. A failure leaves them so, and no more than
  // that.
  if (run.count > 1) system_call(SYS_madvise, image_.page(first), run.count * kPageSize, MADV_POPULATE_WRITE);
  for (PageNumber page = first; page < first + run.count; ++page) {
    const size_t index = touch(page);
    DirtyPage& dirty = log().dirty[index];
    if (dirty.saved_lines == 0) dirty.guessed = page != first;
    pre_image(index);
    dirty.streak = static_cast<uint8_t>(std::min<uint32_t>(streak + run.count, kMaxStreak));
  }
}

void Tracker::store(void* to, const void* from, size_t size) {
  const auto target = reinterpret_cast<uintptr_t>(to);
  if (has_layer() && size != 0 && covers(target, size) && is_forbidden(target, size)) [[unlikely]]
    fault_at_forbidden_page(target, size);
  off_state([=, this] { store_by_pages(to, from, size); });
}

void Tracker::store_by_pages(void* to, const void* from, size_t size) {
  const auto target = reinterpret_cast<uintptr_t>(to);
  const auto source = reinterpret_cast<uintptr_t>(from);
  if (size == 0) return;
  if (!covers(target, size)) {
    std::memmove(to, from, size);
  } else if (size <= kPageSize - target % kPageSize) {
    store_in_page(target, source, size);
  } else if (target - source >= size) {
    for (size_t done = 0, part = 0; done < size; done += part) {
      part = std::min(size - done, kPageSize - (target + done) % kPageSize);
      store_in_page(target + done, source + done, part);
    }
  } else {
    for (size_t left = size, part = 0; left > 0; left -= part) {
      part = std::min(left, (target + left - 1) % kPageSize + 1);
      store_in_page(target + left - part, source + left - part, part);
    }
  }
}

[[gnu::always_inline]] inline void Tracker::store_in_page(uintptr_t to, uintptr_t from, size_t size) {
  const uintptr_t offset = to - base_;
  const uint64_t lines = (uint64_t{2} << line_of(offset + size - 1)) - (uint64_t{1} << line_of(offset));
  const auto page = static_cast<PageNumber>(offset / kPageSize);
  const bool is_open = !log_lines(to, size, copy_line) && declare(page, lines, image_.page(page)).streak != 0;
  // Below the limit, memmove would come back here.
  const uintptr_t shift = is_open && line_table().limit == 0 ? 0 : alias_offset_;
  // memmove sees an overlap only if both sides are in the same view.
  if (from + size - to < 2 * size) from += shift;
  std::memmove(reinterpret_cast<void*>(to + shift), reinterpret_cast<const void*>(from), size);
}

void Tracker::store_zeros(void* to, size_t size) {
  for (size_t done = 0; done < size; done += kPageSize) {
    off_state([=, this] {
      store_by_pages(static_cast<uint8_t*>(to) + done, kZeroPage, std::min(size - done, kPageSize));
    });
  }
}

void Tracker::save(size_t index, uint64_t lines, const uint8_t* contents) {
  DirtyPage& dirty = log().dirty[index];
  const uint64_t missing = lines & ~dirty.saved_lines;
  if (missing != ~uint64_t{0}) return save_lines(index, missing, contents, copy_line);
  std::memcpy(sheet_of(index, copy_line), contents, kPageSize);
  keep_order();
  dirty.saved_lines = missing;
  keep_order();
}

const uint8_t* Tracker::saved(size_t index) {
  if (const uint16_t sheet = pool().placings[index].sheet; sheet != 0) return pool().sheets[sheet - 1];
  spread_loose_lines(index, spread_, copy_line);
  return spread_;
}

const uint8_t* Tracker::pre_image(size_t index) {
  save(index, ~uint64_t{0}, image_.page(log().dirty[index].page));
  return saved(index);
}

bool Tracker::confirm_written(size_t index) {
  DirtyPage& dirty = log().dirty[index];
  if (dirty.guessed) dirty.guessed = std::memcmp(saved(index), image_.page(dirty.page), kPageSize) == 0;
  return !dirty.guessed;
}

void Tracker::prefetch(size_t index) const {
  const DirtyPage& dirty = log().dirty[index];
  const uint16_t sheet = pool().placings[index].sheet;
  const uint8_t* contents = dirty.streak == 0 ? Image::alias(dirty.page) : image_.page(dirty.page);
  uint64_t rest = dirty.saved_lines;
  for (size_t place = 0; rest != 0 && place < channel::Placing::kLooseLines; rest &= rest - 1, ++place) {
    const size_t offset = std::countr_zero(rest) * kLineSize;
    prefetch_line(sheet != 0 ? pool().sheets[sheet - 1] + offset : pool().loose[index][place]);
    prefetch_line(contents + offset);
  }
}

uint8_t Tracker::streak_of(PageNumber page) const {
  const uint16_t entry = table_[find_slot(page)];
  return entry == 0 ? 0 : log().dirty[entry - 1].streak;
}

std::span<const uint64_t> Tracker::sort_dirty() {
  const std::span<uint64_t> order(sorted_, log().dirty_count);
  for (size_t index = 0; index < order.size(); ++index)
    order[index] = uint64_t{log().dirty[index].page} << 32 | index;
  sort_pages(order, sort_scratch_);
  return order;
}

void Tracker::reset(bool may_keep) {
  forget_lines();
  line_log().count = logged_pages_ = log_limit_ = 0;
  kept_count_ = 0;
  hot_pages_.next_epoch();
  for (DirtyPage& dirty : std::span(log().dirty, log().dirty_count)) {
    table_[dirty.table_slot] = 0;
    if (dirty.lease != 0 && !dirty.guessed) dirty.lease = kLeaseEpochs;
    if (!may_keep || is_releasing_ || kept_count_ == kMaxKeptPages) dirty.lease = 0;
    if (dirty.lease != 0) ++kept_count_;
  }
  protect_unleased();
  if (is_releasing_) protect_released();
  keep_leased();
}

void Tracker::release() {
  is_releasing_ = true;
  log_limit_ = 0;
  line_table().limit = 0;
  forget_lines();
  for (const DirtyPage& dirty : std::span(log().dirty, log().dirty_count)) {
    table_[dirty.table_slot] = 0;
    if (dirty.streak != 0) released_.insert(dirty.page);
  }
  log().dirty_count = kept_count_ = sheet_count_ = 0;
}

// Protects `run` first if the page is too far beyond it.
void Tracker::extend_protection(PageRun& run, PageNumber page) const {
  if (run.count != 0 && page > run.first + run.count + kProtectGap) image_.protect(std::exchange(run, {}));
  if (run.count == 0) run.first = page;
  run.count = page + 1 - run.first;
}

void Tracker::protect_released() {
  PageRun run{};
  released_.for_each([&](PageNumber page) { extend_protection(run, page); });
  if (run.count != 0) image_.protect(run);
  released_.clear();
  is_releasing_ = false;
  start();
}

void Tracker::protect_unleased() {
  PageRun run{};
  for (const uint64_t entry : std::span(sorted_, log().dirty_count)) {
    const DirtyPage& dirty = log().dirty[static_cast<uint32_t>(entry)];
    if (dirty.streak == 0) continue;
    if (dirty.lease == 0) {
      extend_protection(run, dirty.page);
    } else if (run.count != 0) {
      image_.protect(std::exchange(run, {}));
    }
  }
  if (run.count != 0) image_.protect(run);
}

// Kept pages fill the front of the pool. One that is there already, and unchanged, needs no new pre-image.
void Tracker::keep_leased() {
  size_t last = log().dirty_count;
  for (size_t index = 0; index < kept_count_; ++index) {
    DirtyPage& dirty = log().dirty[index];
    const bool is_current = dirty.lease != 0 && dirty.guessed && pool().placings[index].sheet == index + 1;
    while (dirty.lease == 0) dirty = log().dirty[--last];
    if (!is_current) std::memcpy(pool().sheets[index], image_.page(dirty.page), kPageSize);
    pool().placings[index] = {.sheet = static_cast<uint16_t>(index + 1)};
    dirty.table_slot = static_cast<uint16_t>(find_slot(dirty.page));
    table_[dirty.table_slot] = static_cast<uint16_t>(index + 1);
    dirty.streak = 1;
    dirty.guessed = true;
    --dirty.lease;
  }
  log().dirty_count = sheet_count_ = static_cast<uint16_t>(kept_count_);
}

}  // namespace ccr::guest
