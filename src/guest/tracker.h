// Saves the old contents of whatever the guest writes, at its first write since the last checkpoint. A plain
// store faults, which saves the page and opens it. A declared store saves only its lines, and goes through
// the alias, so the page stays protected. So does a store that a compiler has instrumented, and the fault
// handler does the same for a plain store that comes alone. The pre-images are in the channel, where the host
// can undo them.
//
// They are kept in a table of pages, or, where the host allows it, in a flat log of lines, which needs no
// search and no sort. A page is in one or the other: before one joins the table, the log is folded into that.
#pragma once

#include <ucontext.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "guest/fault_history.h"
#include "guest/image.h"
#include "guest/layer.h"
#include "guest/line_table.h"
#include "guest/page_set.h"

namespace ccr::guest {

inline constexpr uint8_t kZeroPage[kPageSize] = {};

extern "C" {  // of line_miss.cpp
uintptr_t ccr_prepare_store(uintptr_t to, size_t size);
void ccr_call_keeping_vectors(void (*function)());
}

// Saves the lines of 1 to kPageSize bytes, and returns where to write them. Write at once, before any other
// store to state. `to` must be below the table's limit.
inline uintptr_t prepare_store(uintptr_t to, size_t size) {
  return are_lines_known(to, size) ? to + line_table().alias_offset : ccr_prepare_store(to, size);
}

class Tracker {
 public:
  // `spill` is called when the pool is full, perhaps in the fault handler. It must end with reset() or
  // release(). `begins_free_run` keeps it from opening free pages on a guess, which would give them memory.
  Tracker(const Image& image, void (*spill)(), bool (*begins_free_run)(PageNumber))
      : image_(image),
        base_(reinterpret_cast<uintptr_t>(image.page(0))),
        alias_offset_(kAliasAddress - base_),
        spill_(spill),
        begins_free_run_(begins_free_run) {
    forget_lines();
    log().has_placings = 1;
  }

  void start();  // once the image is protected
  bool covers(uintptr_t address, size_t size) const {
    return address - base_ < tracked_size_ && size <= tracked_size_ - (address - base_);
  }

  // Of bytes that it covers. Such a store must be made through the guest's own view, where it faults for
  // good.
  bool is_forbidden(uintptr_t address, size_t size) const {
    if (!has_layer()) return false;
    const auto [words, page_count] = layer::forbidden_pages;
    const size_t end = std::min((address + size - 1 - base_) / kPageSize + 1, page_count);
    for (size_t page = (address - base_) / kPageSize; page < end; ++page) {
      if ((words[page / 64] >> page % 64 & 1) != 0) return true;
    }
    return false;
  }
  void shut(channel::PageRun run);  // pages that have just been forbidden, though they may be open

  // False if it was no store to a protected page. May move `context` on to the next instruction.
  bool handle_fault(uintptr_t address, mcontext_t& context);

  // memmove. `to` need not be state.
  void store(void* to, const void* from, size_t size);
  void store_zeros(void* to, size_t size);  // even to forbidden pages
  // Puts these back in the line table, for a store that was checked before the last reset.
  void declare_lines(std::span<const uintptr_t> lines);

  // A declared store to a value in one of the runtime's tables. Write at once, before any other store.
  template <typename T>
  T& edit(const T& value) {
    static_assert(std::has_single_bit(sizeof value) && sizeof value <= std::min(alignof(T), kLineSize));
    const uintptr_t address = reinterpret_cast<uintptr_t>(&value) - alias_offset_;
    if (!is_line_known(address)) ccr_prepare_store(address, 1);
    return const_cast<T&>(value);
  }

  std::span<const channel::DirtyPage> dirty() const { return {log().dirty, log().dirty_count}; }
  std::span<const uint64_t> sort_dirty();  // each page number, with its index in dirty() in the lower half
  // As a page, of which only the saved lines are valid, until the next call.
  const uint8_t* saved(size_t index);
  const uint8_t* pre_image(size_t index);  // all of it
  bool confirm_written(size_t index);      // settles it for a page that was opened on a guess
  // Since reset(). A page counts again each time that the log comes back to it.
  size_t added_pages() const { return log().dirty_count - kept_count_ + logged_pages_; }

  // After reset(), and until the next. It ends sooner if it fills, or at a sweep, which the table serves
  // better.
  void start_line_log() { log_limit_ = kLogLimit; }
  static channel::LineLog& line_log() { return pool().line_log; }
  static std::span<const codec::LineNumber> logged_lines() { return {line_log().lines, line_log().count}; }

  // Starts to fetch the first saved lines and their new contents, so that the misses of many pages overlap.
  void prefetch(size_t index) const;

  // After sort_dirty(): protects the open pages again and empties the pool, all but the kept if `may_keep`.
  void reset(bool may_keep);
  // In its place: empties the pool, but leaves the open pages open, with no pre-images, until the next
  // reset(). Meanwhile instrumented stores open their pages too.
  void release();
  bool is_releasing() const { return is_releasing_; }
  const PageSet& released() const { return released_; }

 private:
  friend uintptr_t ccr_prepare_store(uintptr_t to, size_t size);

  static constexpr int kTableBits = 15;
  static constexpr size_t kTableSize = size_t{1} << kTableBits;
  static_assert(kTableSize >= 3 * channel::kPoolPages);
  // Of the log's lines and the table's pages together, before a store. So the pool never spills while the log
  // has lines: not as they are folded, and not for what declare_lines adds.
  static constexpr uint32_t kLogLimit = channel::LineLog::kCapacity - 2 * kLinesPerPage;
  static_assert(channel::LineLog::kCapacity + LineTable::kTagCount <= channel::kPoolPages);

  static channel::UndoLog& log() { return shared().undo; }
  static channel::Pool& pool() { return log().pool; }
  static size_t line_of(uintptr_t offset) { return offset / kLineSize % kLinesPerPage; }

  // The process can be killed between any two instructions, and the host then reads the undo log.
  static void keep_order() { std::atomic_signal_fence(std::memory_order_seq_cst); }
  void spill_anywhere() const { ccr_call_keeping_vectors(spill_); }

  // The slot that holds the page, or the empty one where it would go.
  size_t find_slot(PageNumber page) const {
    size_t slot = page * 0x9e3779b1U >> (32 - kTableBits);
    while (table_[slot] != 0 && log().dirty[table_[slot] - 1].page != page) slot = (slot + 1) % kTableSize;
    return slot;
  }
  size_t touch(PageNumber page) {
    size_t slot = find_slot(page);
    if (table_[slot] == 0 && line_log().count != 0) {
      fold_line_log();
      slot = find_slot(page);
    }
    return table_[slot] != 0 ? table_[slot] - 1 : add(page, slot);
  }
  size_t add(PageNumber page, size_t slot) {
    if (log().dirty_count == channel::kPoolPages) [[unlikely]] {
      spill_anywhere();
      slot = find_slot(page);
    }
    const uint32_t index = log().dirty_count;
    log().dirty[index] = {.page = page, .table_slot = static_cast<uint16_t>(slot)};
    pool().placings[index] = {};
    finished_by_[index] = StoreSites::kNone;
    keep_order();
    log().dirty_count = index + 1;
    table_[slot] = static_cast<uint16_t>(index + 1);
    return index;
  }
  // `contents` is the page, in either view.
  const channel::DirtyPage& declare(PageNumber page, uint64_t lines, const uint8_t* contents) {
    const size_t index = touch(page);
    if ((lines & ~log().dirty[index].saved_lines) != 0) save(index, lines, contents);
    return log().dirty[index];
  }

  // Saves the lines of a store within one page. False if they belong in the table instead. `copy` takes where
  // to and from, for one line.
  template <typename Copy>
  [[gnu::always_inline]] bool log_lines(uintptr_t to, size_t size, Copy copy) {
    channel::LineLog& logged = line_log();
    uint32_t count = logged.count;
    const uint32_t table_count = log().dirty_count;
    auto number = static_cast<codec::LineNumber>((to - base_) / kLineSize);
    const bool is_sweep = count >= kLinesPerPage &&
                          logged.lines[count - kLinesPerPage] + kLinesPerPage == number &&
                          logged.lines[count - 1] + 1 == number;
    if (count + table_count >= log_limit_ || is_sweep) {
      log_limit_ = 0;
      return false;
    }
    if (table_count != 0 && table_[find_slot(number / kLinesPerPage)] != 0) return false;

    logged_pages_ += count == 0 || (logged.lines[count - 1] ^ number) >= kLinesPerPage ? 1 : 0;
    for (uintptr_t line = to & -kLineSize; line < to + size; line += kLineSize, ++number) {
      if (is_line_known(line)) continue;
      copy(logged.contents[count], reinterpret_cast<const uint8_t*>(line + alias_offset_));
      logged.lines[count++] = number;
      remember_line(line);
    }
    keep_order();
    logged.count = count;
    keep_order();
    return true;
  }

  template <typename Copy>
  [[gnu::always_inline]] void save_lines(size_t index, uint64_t missing, const uint8_t* contents, Copy copy) {
    channel::Placing& placing = pool().placings[index];
    for (uint64_t rest = missing; rest != 0; rest &= rest - 1) {
      const auto line = static_cast<uint8_t>(std::countr_zero(rest));
      if (placing.sheet == 0 && placing.loose_count < channel::Placing::kLooseLines) {
        placing.lines[placing.loose_count] = line;
        copy(pool().loose[index][placing.loose_count++], contents + line * kLineSize);
      } else {
        copy(sheet_of(index, copy) + line * kLineSize, contents + line * kLineSize);
      }
    }
    keep_order();
    log().dirty[index].saved_lines |= missing;
    keep_order();
  }
  template <typename Copy>
  [[gnu::always_inline]] uint8_t* sheet_of(size_t index, Copy copy) {
    channel::Placing& placing = pool().placings[index];
    if (placing.sheet == 0) {
      spread_loose_lines(index, pool().sheets[sheet_count_], copy);
      keep_order();
      placing.sheet = ++sheet_count_;
    }
    return pool().sheets[placing.sheet - 1];
  }
  template <typename Copy>
  [[gnu::always_inline]] static void spread_loose_lines(size_t index, uint8_t* page, Copy copy) {
    const channel::Placing& placing = pool().placings[index];
    for (size_t place = 0; place < placing.loose_count; ++place)
      copy(page + placing.lines[place] * kLineSize, pool().loose[index][place]);
  }

  void fold_line_log();  // like a miss, it changes no vector register
  void spill_keeping_lines();
  bool finish_store(PageNumber page, mcontext_t& context);
  void open(PageNumber first);
  uintptr_t prepare_lines(uintptr_t to, size_t size);
  void prepare_in_page(uintptr_t to, size_t size);
  static void forget_lines();
  void save(size_t index, uint64_t lines, const uint8_t* contents);
  void protect_unleased();
  void protect_released();
  void extend_protection(channel::PageRun& run, PageNumber page) const;
  void keep_leased();
  uint8_t streak_of(PageNumber page) const;
  void store_by_pages(void* to, const void* from, size_t size);
  void store_in_page(uintptr_t to, uintptr_t from, size_t size);

  const Image& image_;
  const uintptr_t base_;
  const uintptr_t alias_offset_;
  uintptr_t tracked_size_ = 0;
  uintptr_t unguarded_size_ =
      0;  // the same, or 0 if pages may be forbidden. So other guests pay nothing for that
  void (*const spill_)();
  bool (*const begins_free_run_)(PageNumber);
  uint32_t log_limit_ = 0;
  uint32_t logged_pages_ = 0;
  size_t kept_count_ = 0;
  uint16_t sheet_count_ = 0;
  alignas(kLineSize) uint8_t spread_[kPageSize];
  uint16_t table_[kTableSize] = {};  // 1 + an index in dirty(), by open addressing
  bool is_releasing_ = false;
  PageSet released_{image_.page_count()};
  HotPages hot_pages_;
  StoreSites sites_;
  StoreSites::Site finished_by_[channel::kPoolPages];  // by index in dirty(), while the page is protected
  uint64_t sorted_[channel::kPoolPages];
  uint64_t sort_scratch_[channel::kPoolPages];
};

}  // namespace ccr::guest
