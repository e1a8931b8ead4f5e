#include "posix/fork/old_lines.h"

#include <ccr/uninstrumented.h>

#include "guest/own_stacks.h"
#include "guest/runtime.h"
#include "posix/base/scratch.h"

namespace ccr::posix {

struct LineCollector {
  static constexpr size_t kCapacity = 4 * kGiB / kLineSize;  // for one epoch

  const PageBits* pages;  // null while there is no snapshot
  uint64_t* collected;    // a bit for each line
  OldLine* lines;
  size_t capacity, count, taken;
  bool has_overflowed;
};

namespace {

using guest::Image;
using guest::Tracker;

LineCollector& collector() { return *scratch().line_collector; }
PageNumber page_count() { return guest::runtime().image().page_count(); }

uint64_t wanted_lines(PageNumber page) {
  return has_page(collector().pages, page) ? ~collector().collected[page] : 0;
}

void collect(PageNumber page, size_t line, const uint8_t* bytes) {
  LineCollector& own = collector();
  if ((wanted_lines(page) >> line & 1) == 0) return;
  own.collected[page] |= uint64_t{1} << line;
  own.has_overflowed |= own.count == own.capacity;
  if (own.has_overflowed) return;
  OldLine& old = own.lines[own.count++];
  old.offset = uint64_t{page} * kPageSize + line * kLineSize;
  std::memcpy(old.bytes, bytes, kLineSize);
}

void collect_from_page(PageNumber page, uint64_t lines, const uint8_t* contents) {
  for (; lines != 0; lines &= lines - 1)
    collect(page, std::countr_zero(lines), contents + std::countr_zero(lines) * kLineSize);
}

// Of all that may be written without the tracker's knowing.
void collect_dirty_lines(bool as_they_are_now) {
  Tracker& tracker = guest::runtime().tracker();
  for (size_t place = 0; const codec::LineNumber line : Tracker::logged_lines()) {
    const uint8_t* const old = Tracker::line_log().contents[place++];
    collect(line / kLinesPerPage, line % kLinesPerPage,
            as_they_are_now ? Image::alias(0) + uint64_t{line} * kLineSize : old);
  }
  for (size_t index = 0; index < tracker.dirty().size(); ++index) {
    const PageNumber page = tracker.dirty()[index].page;
    if (const uint64_t lines = tracker.dirty()[index].saved_lines & wanted_lines(page))
      collect_from_page(page, lines, as_they_are_now ? Image::alias(page) : tracker.saved(index));
  }
  if (as_they_are_now && tracker.is_releasing())
    tracker.released().for_each(
        [](PageNumber page) { collect_from_page(page, UINT64_MAX, Image::alias(page)); });
}

}  // namespace

void old_lines::prepare() {
  const size_t capacity = std::min(LineCollector::kCapacity, size_t{page_count()} * kLinesPerPage);
  scratch().line_collector = guest::allocate_private<LineCollector>(1);
  collector() = {nullptr, guest::allocate_private<uint64_t>(page_count()),
                 guest::allocate_private<OldLine>(capacity), capacity};
}

void old_lines::start(const PageBits* pages) {
  guest::off_state([pages] {
    resume(pages);
    collect_dirty_lines(true);
  });
}

void old_lines::resume(const PageBits* pages) {
  collector().pages = pages;
  guest::runtime().heap().pages().set_trims(false);
}

void old_lines::stop() {
  guest::off_state([] {
    LineCollector& own = collector();
    own = {nullptr, own.collected, own.lines, own.capacity};
    guest::system_call(SYS_madvise, own.collected, page_count() * sizeof(uint64_t), MADV_DONTNEED);
    guest::system_call(SYS_madvise, own.lines, own.capacity * sizeof(OldLine), MADV_DONTNEED);
    guest::runtime().heap().pages().set_trims(true);
  });
}

const OldLine* old_lines::take() {
  return reinterpret_cast<const OldLine*>(guest::off_state([] {
    LineCollector& own = collector();
    if (own.taken == own.count) {
      own.taken = own.count = 0;
      collect_dirty_lines(false);
    }
    return reinterpret_cast<uintptr_t>(own.taken < own.count ? &own.lines[own.taken++] : nullptr);
  }));
}

bool old_lines::have_overflowed() { return collector().has_overflowed; }

}  // namespace ccr::posix

void ccr::guest::layer::before_spill() {
  using namespace posix;
  if (scratch().line_collector != nullptr && collector().pages != nullptr) collect_dirty_lines(false);
}
