#include "guest/page_heap.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace ccr::guest {
namespace {

using channel::PageRun;

constexpr size_t kQuickTries = 8;
constexpr uint32_t kPagesForEachSeek = 64;  // of a copy
constexpr uint32_t kPagesForEachUnused = 64;
constexpr uint32_t kMostUnusedPages = 64 * kMiB / kPageSize;

// One bin for each size below 16 pages, then eight for each doubling.
constexpr size_t bin_of(uint64_t pages) {
  const int shift = std::max(static_cast<int>(std::bit_width(pages)) - 4, 0);
  return 8 * shift + (pages >> shift);
}
static_assert(bin_of(channel::kMaxHeapSize / kPageSize) < PageHeap::kBins);

// Calls `visit` with the index of each word of a page bitmap that the run covers, and the run's bits in it.
template <typename Visit>
void for_each_word(PageRun run, Visit visit) {
  const uint32_t end = run.first + run.count;
  for (uint32_t page = run.first, bits = 0; page < end; page += bits) {
    bits = std::min(end - page, 64 - page % 64);
    visit(page / 64, ~uint64_t{0} >> (64 - bits) << page % 64);
  }
}

}  // namespace

PageHeap::PageHeap(const Image& image, Tracker& tracker, const State& state)
    : image_(image),
      tracker_(tracker),
      state_(state),
      base_(reinterpret_cast<uintptr_t>(image.at<uint8_t>(image.layout().heap))),
      page_count_(static_cast<uint32_t>(image.layout().heap_pages)),
      first_image_page_(static_cast<PageNumber>(image.layout().heap / kPageSize)),
      stale_(Image::table<uint64_t>(image.layout().stale_pages)),
      owners_(Image::table<SpanId>(image.layout().page_owners)),
      spans_(Image::table<Span>(image.layout().spans)) {
  if (state_.span_count == 0) add_free({0, page_count_});
}

SpanId PageHeap::allocate(uint64_t pages, size_t alignment, bool zeroed) {
  const SpanId free = find_free(pages + (alignment - 1) / kPageSize);
  if (free == 0) return 0;
  const uintptr_t start = channel::round_up(address(span(free)), alignment);
  const PageRun run{static_cast<uint32_t>((start - base_) / kPageSize), static_cast<uint32_t>(pages)};
  take_pages(free, run, zeroed);
  return make_span(Span::Use::kLarge, run);
}

bool PageHeap::resize(SpanId id, uint64_t pages) {
  const PageRun old{span(id).first, span(id).pages};
  const PageRun wanted{old.first, static_cast<uint32_t>(pages)};
  if (pages > old.count) {
    const SpanId next = free_span_at(old.first + old.count);
    if (next == 0 || pages_to_give(next) < pages - old.count) return false;
    take_pages(next, {old.first + old.count, wanted.count - old.count}, false);
  }
  set_extent(id, wanted);
  if (pages < old.count) give_pages({old.first + wanted.count, old.count - wanted.count});
  return true;
}

void PageHeap::split(SpanId id, uint32_t pages) {
  const PageRun whole{span(id).first, span(id).pages};
  set_extent(id, {whole.first, pages});
  make_span(Span::Use::kLarge, {whole.first + pages, whole.count - pages});
}

void PageHeap::release(SpanId id) {
  const PageRun run{span(id).first, span(id).pages};
  drop_span(id);
  give_pages(run);
}

void PageHeap::make_slab(SpanId id, uint8_t size_class) {
  Span& slab = tracker_.edit(span(id));
  slab.use = Span::Use::kSlab;
  slab.size_class = size_class;
  for (uint32_t page = 1; page + 1 < span(id).pages; ++page)
    tracker_.edit(owners_[span(id).first + page]) = id;
}

bool PageHeap::begins_free_run(PageNumber image_page) const {
  const uint32_t page = image_page - first_image_page_;
  const SpanId id = free_span_at(page);
  return id != 0 && span(id).first == page;
}

void PageHeap::for_each_free_run(void (*visit)(PageRun)) const {
  for (const SpanId first : state_.bins) {
    for (SpanId id = first; id != 0; id = span(id).next)
      visit({first_image_page_ + span(id).first, span(id).pages});
  }
}

void PageHeap::link(const SpanId& head, SpanId id) {
  const SpanId next = head;
  Span& added = tracker_.edit(span(id));
  added.previous = 0;
  added.next = next;
  if (next != 0) tracker_.edit(span(next).previous) = id;
  tracker_.edit(head) = id;
}

void PageHeap::unlink(const SpanId& head, SpanId id) {
  const SpanId previous = span(id).previous;
  const SpanId next = span(id).next;
  tracker_.edit(previous != 0 ? span(previous).next : head) = next;
  if (next != 0) tracker_.edit(span(next).previous) = previous;
}

std::span<const PageRun> PageHeap::trim(uint32_t max_pages, std::span<PageRun> runs) {
  const uint32_t word_count = (state_.high_water + 63) / 64;
  uint32_t word = state_.trim_cursor;
  size_t run_count = 0;
  // Downward, because allocations take the low end of a free span.
  for (uint32_t pages = 0; pages < max_pages && run_count < runs.size() && has_excess();) {
    while (stale_[word] == 0) word = (word == 0 ? word_count : word) - 1;
    const int top = 64 - std::countl_zero(stale_[word]);
    const auto length = static_cast<uint32_t>(std::countl_one(stale_[word] << (64 - top)));
    const PageRun run{word * 64 + top - length, length};
    clear_stale(run, false);
    runs[run_count++] = {first_image_page_ + run.first, length};
    pages += length;
  }
  tracker_.edit(state_.trim_cursor) = word;
  return runs.first(run_count);
}

bool PageHeap::take_new_size(uint64_t former_pages) {
  if (state_.high_water > page_count_) return false;
  auto first = static_cast<uint32_t>(former_pages);
  for (SpanId id = 1; id <= state_.span_count; ++id) {
    if (span(id).use == Span::Use::kFree && span(id).first + span(id).pages == former_pages)
      first = remove_free(id).first;
  }
  add_free({first, page_count_ - first});
  return true;
}

// A page stays taken between the two parts, so that no span of one is joined to a span of the other. What the
// new program takes as it starts may stay for good, so it must not land in the midst of a run that is being
// cleared.
bool PageHeap::set_aside(uint64_t former_pages, State& aside) {
  const SpanId last = take_new_size(former_pages) ? free_span_at(page_count_ - 1) : 0;
  if (last == 0) return false;
  PageRun fence{state_.high_water, 1};
  while (fence.first > span(last).first && stale_[(fence.first - 1) / 64] == 0)
    fence.first = std::max((fence.first - 1) / 64 * 64, span(last).first);
  const bool would_split = has_excess() && fence.first - span(last).first > span(last).pages / 4;
  if (would_split || fence.first + 1 >= page_count_) return false;
  take_pages(last, fence, false);
  make_span(Span::Use::kLarge, fence);
  const PageRun cleared = remove_free(free_span_at(page_count_ - 1));
  aside = state_;
  for (const SpanId& bin : state_.bins) tracker_.edit(bin) = 0;
  add_free(cleared);
  fence_ = cleared.first;
  return true;
}

void PageHeap::keep_end_unused() {
  unused_at_end_ = std::min(page_count_ / kPagesForEachUnused, kMostUnusedPages);
}

// What the new program has freed again is cleared, so that the next one can start there.
void PageHeap::take_back(const State& aside) {
  for (const SpanId first : state_.bins) {
    for (SpanId id = first; id != 0; id = span(id).next) clear_stale({span(id).first, span(id).pages}, true);
  }
  for (size_t bin = 0; bin < kBins; ++bin) join_lists(state_.bins[bin], aside.bins[bin]);
  fence_ = 0;
}

void PageHeap::join_lists(const SpanId& head, SpanId other) {
  for (SpanId id = std::exchange(tracker_.edit(head), other); id != 0;)
    link(head, std::exchange(id, span(id).next));
}

uint32_t PageHeap::pages_to_give(SpanId free) const {
  const Span& run = span(free);
  return run.first + run.pages < page_count_ ? run.pages : run.pages - std::min(run.pages, unused_at_end_);
}

// Every span in a higher bin fits, unless it ends the heap. The request's own bin is searched to its end only
// as a last resort.
SpanId PageHeap::find_free(uint64_t pages) const {
  if (pages > page_count_) return 0;
  const size_t bin = bin_of(pages);
  if (const SpanId id = first_fit(bin, pages, kQuickTries)) return id;
  for (size_t higher = bin + 1; higher < kBins; ++higher) {
    if (const SpanId id = first_fit(higher, pages, kQuickTries)) return id;
  }
  return first_fit(bin, pages, SIZE_MAX);
}

SpanId PageHeap::first_fit(size_t bin, uint64_t pages, size_t max_tries) const {
  for (SpanId id = state_.bins[bin]; id != 0 && max_tries-- > 0; id = span(id).next) {
    if (pages_to_give(id) >= pages) return id;
  }
  return 0;
}

// Right only if `page` is at one end of a span, or outside the heap.
SpanId PageHeap::free_span_at(uint32_t page) const {
  return page < page_count_ && span(owners_[page]).use == Span::Use::kFree ? owners_[page] : 0;
}

SpanId PageHeap::make_span(Span::Use use, PageRun run) {
  SpanId id = state_.spare_records;
  if (id != 0) {
    tracker_.edit(state_.spare_records) = span(id).next;
  } else {
    id = ++tracker_.edit(state_.span_count);
  }
  tracker_.edit(span(id)) = {.use = use};
  set_extent(id, run);
  return id;
}

void PageHeap::set_extent(SpanId id, PageRun run) {
  Span& changed = tracker_.edit(span(id));
  changed.first = run.first;
  changed.pages = run.count;
  tracker_.edit(owners_[run.first]) = id;
  tracker_.edit(owners_[run.first + run.count - 1]) = id;
}

void PageHeap::drop_span(SpanId id) {
  tracker_.edit(span(id)) = {.next = state_.spare_records};
  tracker_.edit(state_.spare_records) = id;
}

void PageHeap::add_free(PageRun run) {
  if (run.count != 0) link(state_.bins[bin_of(run.count)], make_span(Span::Use::kFree, run));
}

PageRun PageHeap::remove_free(SpanId id) {
  const PageRun run{span(id).first, span(id).pages};
  unlink(state_.bins[bin_of(run.count)], id);
  drop_span(id);
  return run;
}

// Cuts `run` out of a free span.
void PageHeap::take_pages(SpanId free, PageRun run, bool zeroed) {
  const PageRun whole = remove_free(free);
  const uint32_t end = run.first + run.count;
  add_free({whole.first, run.first - whole.first});
  add_free({end, whole.first + whole.count - end});
  if (has_layer()) layer::allow_pages(base_ + run.first * kPageSize, run.count * kPageSize);
  clear_stale(run, zeroed);
  tracker_.edit(state_.used_pages) += run.count;
  if (end > state_.high_water) tracker_.edit(state_.high_water) = end;
}

void PageHeap::give_pages(PageRun run) {
  mark_stale(run);
  tracker_.edit(state_.used_pages) -= run.count;
  if (const SpanId next = free_span_at(run.first + run.count)) run.count += remove_free(next).count;
  if (const SpanId previous = free_span_at(run.first - 1)) {
    const PageRun before = remove_free(previous);
    run = {before.first, before.count + run.count};
  }
  add_free(run);
}

void PageHeap::mark_stale(PageRun run) {
  for_each_word(run, [this](uint32_t word, uint64_t bits) { tracker_.edit(stale_[word]) |= bits; });
  tracker_.edit(state_.stale_pages) += run.count;
}

// Copying a hole would give memory to both pages.
void PageHeap::copy(SpanId to, SpanId from) {
  const auto first_of = [this](SpanId id) { return first_image_page_ + span(id).first; };
  const auto holes_at = [this](PageNumber page) { return image_.skip_holes(page) - page; };
  const uint32_t count = std::min(span(to).pages, span(from).pages);
  for (uint32_t done = 0; done < count;) {
    const PageNumber source = first_of(from) + done;
    const PageNumber target = first_of(to) + done;
    uint32_t step = holes_at(source);
    if (step != 0) step = std::min(step, holes_at(target));
    if (step == 0) {
      step = std::min(kPagesForEachSeek, count - done);
      tracker_.store(image_.page(target), image_.page(source), size_t{step} * kPageSize);
    }
    done += step;
  }
}

// A freed page is stale whether or not it was ever written. Zeroing one that is a hole would give it memory.
void PageHeap::clear_stale(PageRun run, bool zeroed) {
  PageNumber next_data = 0;
  for_each_word(run, [&](uint32_t word, uint64_t bits) {
    bits &= stale_[word];
    if (bits == 0) return;
    tracker_.edit(stale_[word]) &= ~bits;
    tracker_.edit(state_.stale_pages) -= std::popcount(bits);
    for (; zeroed && bits != 0; bits &= bits - 1) {
      const PageNumber page = first_image_page_ + word * 64 + std::countr_zero(bits);
      if (page > next_data) next_data = image_.skip_holes(page);
      if (page >= next_data) tracker_.store_zeros(image_.page(page), kPageSize);
    }
  });
}

}  // namespace ccr::guest
