// Saves the old contents of whatever the guest writes, at its first write since the last checkpoint. A plain
// store faults, which saves the page and opens it. A declared store saves only its lines, and goes through
// the alias, so the page stays protected; the fault handler does the same for a plain store that comes alone.
// The pre-images are in the channel, where the host can undo them.
#pragma once

#include <ucontext.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "guest/fault_history.h"
#include "guest/image.h"

namespace ccr::guest {

inline constexpr uint8_t kZeroPage[kPageSize] = {};

class Tracker {
 public:
  // `spill` is called when the pool is full, perhaps in the fault handler. It must end with reset().
  Tracker(const Image& image, void (*spill)())
      : image_(image),
        base_(reinterpret_cast<uintptr_t>(image.page(0))),
        alias_offset_(kAliasAddress - base_),
        spill_(spill) {}

  void start() { tracked_size_ = image_.layout().size; }  // once the image is protected

  // False if it was no store to a protected page. May move `context` on to the next instruction.
  bool handle_fault(uintptr_t address, mcontext_t& context);

  // memmove. `to` need not be state.
  void store(void* to, const void* from, size_t size);
  void store_zeros(void* to, size_t size);

  // A declared store to a value in one of the runtime's tables. Write at once, before any other store.
  template <typename T>
  T& edit(const T& value) {
    static_assert(std::has_single_bit(sizeof value) && sizeof value <= std::min(alignof(T), kLineSize));
    const uintptr_t offset = reinterpret_cast<uintptr_t>(&value) - kAliasAddress;
    const auto page = static_cast<PageNumber>(offset / kPageSize);
    if (offset < tracked_size_) declare(page, uint64_t{1} << line_of(offset), Image::alias(page));
    return const_cast<T&>(value);
  }

  std::span<const channel::DirtyPage> dirty() const { return {log().dirty, log().dirty_count}; }
  std::span<const uint64_t> sort_dirty();  // each page number, with its index in dirty() in the lower half
  static uint8_t* saved(size_t index) { return log().pool[index]; }  // only its saved lines are valid
  const uint8_t* pre_image(size_t index);                            // all of it
  bool confirm_written(size_t index);  // settles it for a page that was opened on a guess
  size_t added_pages() const { return log().dirty_count - kept_count_; }  // since reset()

  // Starts to fetch the first saved line and its new contents, so that the misses of many pages overlap.
  void prefetch(size_t index) const;

  // After sort_dirty(): protects the open pages again and empties the pool, all but the kept if `may_keep`.
  void reset(bool may_keep);

 private:
  static constexpr int kTableBits = 15;
  static constexpr size_t kTableSize = size_t{1} << kTableBits;
  static_assert(kTableSize >= 3 * channel::kPoolPages);

  static channel::UndoLog& log() { return shared().undo; }
  static size_t line_of(uintptr_t offset) { return offset / kLineSize % kLinesPerPage; }

  // The slot that holds the page, or the empty one where it would go.
  size_t find_slot(PageNumber page) const {
    size_t slot = page * 0x9e3779b1U >> (32 - kTableBits);
    while (table_[slot] != 0 && log().dirty[table_[slot] - 1].page != page) slot = (slot + 1) % kTableSize;
    return slot;
  }
  size_t touch(PageNumber page) {
    const size_t slot = find_slot(page);
    return table_[slot] != 0 ? table_[slot] - 1 : add(page, slot);
  }
  // `contents` is the page, in either view.
  const channel::DirtyPage& declare(PageNumber page, uint64_t lines, const uint8_t* contents) {
    const size_t index = touch(page);
    if ((lines & ~log().dirty[index].saved_lines) != 0) save(index, lines, contents);
    return log().dirty[index];
  }

  bool finish_store(PageNumber page, mcontext_t& context);
  void open(PageNumber first);
  size_t add(PageNumber page, size_t slot);
  void save(size_t index, uint64_t lines, const uint8_t* contents);
  void protect_unleased();
  void keep_leased();
  uint8_t streak_of(PageNumber page) const;
  void store_in_page(uintptr_t to, uintptr_t from, size_t size);

  const Image& image_;
  const uintptr_t base_;
  const uintptr_t alias_offset_;
  uintptr_t tracked_size_ = 0;
  void (*const spill_)();
  size_t kept_count_ = 0;
  uint16_t table_[kTableSize] = {};  // 1 + an index in dirty(), by open addressing
  HotPages hot_pages_;
  StoreSites sites_;
  StoreSites::Site finished_by_[channel::kPoolPages];  // by index in dirty(), while the page is protected
  uint64_t sorted_[channel::kPoolPages];
};

}  // namespace ccr::guest
