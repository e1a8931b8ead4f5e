// Hands out runs of whole pages from the guest's heap. Its tables are state, lie apart from the heap, and
// change only by declared stores. Here pages count from the start of the heap.
#pragma once

#include "guest/tracker.h"

namespace ccr::guest {

using SpanId = uint32_t;  // 0 is none

// A run of pages: free, one large allocation, or a slab of small ones.
struct alignas(channel::kSpanRecordSize) Span {
  enum class Use : uint8_t { kNone, kFree, kLarge, kSlab };

  uint32_t first;
  uint32_t pages;
  SpanId previous;  // in a list of free spans, of slabs with room, or of spare records
  SpanId next;
  Use use;
  uint8_t size_class;  // this and the rest are a slab's
  uint16_t taken_count;
  uint64_t taken[4];
};
static_assert(sizeof(Span) == channel::kSpanRecordSize);

class PageHeap {
 public:
  static constexpr size_t kBins = 232;

  // All zero in a new image.
  struct State {
    uint32_t span_count;
    SpanId spare_records;
    uint32_t used_pages;
    uint32_t high_water;
    uint32_t stale_pages;  // free, but not cleared yet
    uint32_t trim_cursor;
    SpanId bins[kBins];  // free spans, by size
  };

  PageHeap(const Image& image, Tracker& tracker, const State& state);

  // 0 if there is no room. The span starts at a multiple of `alignment`, a power of two.
  SpanId allocate(uint64_t pages, size_t alignment, bool zeroed);
  bool resize(SpanId id, uint64_t pages);  // in place, if it can
  void split(SpanId id, uint32_t pages);   // what follows that many becomes a span of its own
  void release(SpanId id);
  void copy(SpanId to, SpanId from);  // as much as both have
  void make_slab(SpanId id, uint8_t size_class);

  // Right for any address in a slab, and for the start of a large span. Otherwise any record, or 0.
  SpanId owner(const void* address) const {
    const uintptr_t page = (reinterpret_cast<uintptr_t>(address) - base_) / kPageSize;
    return page - fence_ < page_count_ - fence_ ? owners_[page] : 0;
  }
  const Span& span(SpanId id) const { return spans_[id]; }
  uintptr_t address(const Span& span) const { return base_ + span.first * kPageSize; }

  bool begins_free_run(PageNumber image_page) const;
  void for_each_free_run(void (*visit)(channel::PageRun of_image)) const;

  void link(const SpanId& head, SpanId id);
  void unlink(const SpanId& head, SpanId id);

  // Freed pages keep their memory for reuse, up to a share of what is in use.
  bool has_excess() const { return state_.stale_pages > kKeptPages + state_.used_pages / 16 && trims_; }
  void set_trims(bool trims) { trims_ = trims; }
  // Picks free pages, as image pages, that the caller must clear before the heap is next used.
  std::span<const channel::PageRun> trim(uint32_t max_pages, std::span<channel::PageRun> runs);
  channel::PageRun never_used() const {
    return {first_image_page_ + state_.high_water, page_count_ - state_.high_water};
  }
  // Its tables come from a heap of another size. False if that has ever used a page that this one lacks.
  bool take_new_size(uint64_t former_pages);
  // The same, and from then on it knows only the cleared pages at its end, until take_back. False if there
  // are too few. `aside` gets the lists of the others.
  bool set_aside(uint64_t former_pages, State& aside);
  // From now on it gives out none of the last pages, so that a later program finds some for set_aside.
  void keep_end_unused();
  size_t pages_set_aside() const { return fence_; }
  void take_back(const State& aside);
  void join_lists(const SpanId& head, SpanId other);
  size_t used_pages() const { return state_.used_pages; }
  size_t stale_pages() const { return state_.stale_pages; }

 private:
  static constexpr uint32_t kKeptPages = 1024;

  uint32_t pages_to_give(SpanId free) const;
  SpanId find_free(uint64_t pages) const;
  SpanId first_fit(size_t bin, uint64_t pages, size_t max_tries) const;
  SpanId free_span_at(uint32_t page) const;
  SpanId make_span(Span::Use use, channel::PageRun run);
  void set_extent(SpanId id, channel::PageRun run);
  void drop_span(SpanId id);
  void add_free(channel::PageRun run);
  channel::PageRun remove_free(SpanId id);
  void take_pages(SpanId free, channel::PageRun run, bool zeroed);
  void give_pages(channel::PageRun run);
  void mark_stale(channel::PageRun run);
  void clear_stale(channel::PageRun run, bool zeroed);

  const Image& image_;
  Tracker& tracker_;
  const State& state_;
  const uintptr_t base_;
  const uint32_t page_count_;
  uint32_t fence_ = 0;  // the pages below it are set aside
  uint32_t unused_at_end_ = 0;
  bool trims_ = true;
  const PageNumber first_image_page_;
  const uint64_t* const stale_;  // a bit for each page; a free page without one is a hole
  const SpanId* const owners_;   // for both ends of each span, and for all pages of a slab
  const Span* const spans_;
};

}  // namespace ccr::guest
