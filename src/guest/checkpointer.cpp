#include "guest/checkpointer.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "channel/settings.h"

namespace ccr::guest {
namespace {

using channel::ChunkHeader;
using channel::ChunkRing;
using channel::DirtyPage;
using channel::PageRun;

constexpr Duration kDirtyWindow = 25ms;
constexpr uint64_t kSpillsOfEachPage = 2;  // on average, after which pages stay open and go whole
constexpr size_t kPrefetchPages = 8;
constexpr size_t kPrefetchedRingBytes = kKiB;
constexpr size_t kMaxPrefetchedOutput = 4 * kKiB;  // the CPU finds longer runs by itself

// The ring is too large to stay in the cache, and the host's core had its lines last.
void prefetch_ring(size_t offset, size_t size) {
  ChunkRing& ring = shared().chunks;
  const uint8_t* first = ring.at(ring.written.load(std::memory_order_relaxed)) + offset;
  for (size_t done = 0; done < size; done += kLineSize) asm volatile("prefetchw %0" : : "m"(first[done]));
}

}  // namespace

Checkpointer::Checkpointer(const Image& image, Tracker& tracker)
    : image_(image),
      tracker_(tracker),
      sent_whole_(image.page_count()),
      digested_(image.page_count()),
      dirty_in_window_(image.page_count()) {}

void Checkpointer::send(const Event& event) {
  if (event.encoded_size() > channel::kMaxChunkOutput - output_size_) {
    set_corked(false);
    begin_chunk();
    publish();
  }
  write_event(output_ + output_size_, event);
  // A delta is about twice the size of the replies that go with it.
  if (output_size_ < kMaxPrefetchedOutput)
    prefetch_ring(kPrefetchedRingBytes + 3 * output_size_,
                  3 * std::min(event.encoded_size(), kPrefetchedRingBytes));
  output_size_ += event.encoded_size();
}

void Checkpointer::spill() {
  set_corked(false);
  begin_chunk();
  write_dirty_pages();
  publish();
  spilled_pages_ += tracker_.added_pages();
  count_dirty_pages(monotonic_now());
  for (const DirtyPage& dirty : tracker_.dirty())
    distinct_spilled_pages_ += spilled_.insert(dirty.page) ? 1 : 0;
  // A callback that keeps coming back to its pages, as a rehash does, would fault at nearly every store.
  if (spilled_pages_ > kSpillsOfEachPage * distinct_spilled_pages_ || tracker_.is_releasing()) {
    shared().undo.ring_position.store(UINT64_MAX);  // even if no change has been published
    tracker_.release();
  } else {
    tracker_.reset(false);
  }
  window_ = host_window();
}

void Checkpointer::close_epoch(const EpochEnd& end) {
  channel::UndoLog& log = shared().undo;
  std::ranges::copy(end.freed, log.freed);
  log.freed_count = static_cast<uint32_t>(end.freed.size());

  set_corked(end.more_follows);
  begin_chunk();
  write_dirty_pages();
  write_logged_lines();
  if (tracker_.is_releasing()) write_released_pages();
  for (const PageRun run : end.freed) write_freed(run);
  start_digest(end.request);
  const Time built = monotonic_now();
  publish({.ends_epoch = 1,
           .dirty_pages = static_cast<uint32_t>(dirty_pages()),
           .request = end.request,
           .first_send_ns = end.first_send.value_or(Time()).time_since_epoch().count(),
           .pause_ns = (built - end.now + last_cleanup_).count()});

  // The host is already at work on the epoch.
  count_dirty_pages(end.now);
  tracker_.reset(end.freed.empty());  // a kept page might be one that is about to be cleared
  if (may_log_lines()) tracker_.start_line_log();
  for (const PageRun run : end.freed) image_.clear(run);
  window_ = host_window();
  log.ring_position.store(shared().chunks.written.load(), std::memory_order_release);
  spilled_pages_ = distinct_spilled_pages_ = 0;
  spilled_.clear();
  checks_.hash_some(end.now, image_.page_count(), end.holes);
  prefetch_ring(0, kPrefetchedRingBytes);
  last_cleanup_ = monotonic_now() - built;
}

void Checkpointer::set_corked(bool is_wanted) {
  if (std::exchange(is_corked_, is_wanted) != is_wanted)
    shared().status.corked_from.store(is_wanted ? shared().chunks.written.load() + 1 : 0);
}

void Checkpointer::wait_for_room() {
  ChunkRing& ring = shared().chunks;
  // A guest gets a ring ahead of a host that is late to pause it, and replies then wait behind all that.
  // Without their old contents, that would be twice as many pages.
  const bool is_in_sweep = !delta_.has_room() && shared().control.sweeps.load() == codec::Sweeps::kWhole;
  const size_t wanted = ChunkRing::kMaxRecord + (is_in_sweep ? ChunkRing::kCapacity * 5 / 8 : 0);
  const auto has_room = [&] { return ChunkRing::fits(ring.written.load() - ring.read.load(), wanted); };
  while (!has_room()) {
    set_corked(false);
    wake_host(channel::kForRecords);
    const Time start = monotonic_now();
    sleep_unless(has_room, channel::kForRoom, channel::kNever);
    count(shared().status.blocked_ns, (monotonic_now() - start).count());
  }
}

void Checkpointer::begin_chunk() {
  wait_for_room();
  ChunkRing& ring = shared().chunks;
  delta_ = {{ring.at(ring.written.load()) + sizeof(ChunkHeader), channel::kMaxChunkDelta}, simd_};
  checks_.write(delta_);

  // The host empties the window before it changes the number, so in this order no old window gets a new one.
  const channel::Control& control = shared().control;
  if (const uint32_t number = control.copy_number.load(); number != copy_number_) {
    copy_number_ = number;
    sent_whole_.clear();
    window_ = {};
  }
  widen_window();
  if (control.digest_request.load() != digest_request_) digest_request_ = 0;
}

Checkpointer::Window Checkpointer::host_window() {
  const uint64_t window = shared().control.copy_window.load();
  return {static_cast<PageNumber>(window), static_cast<PageNumber>(window >> 32)};
}

// A resync may have read a page with unsent writes and moved on. So the window shrinks only when all are
// sent.
void Checkpointer::widen_window() {
  const Window wanted = host_window();
  if (window_.first == window_.end) window_.first = wanted.first;
  window_.end = std::max(window_.end, wanted.end);
}

void Checkpointer::make_room() {
  if (delta_.has_room()) return;
  publish();
  begin_chunk();
}

void Checkpointer::publish(ChunkHeader header) {
  ChunkRing& ring = shared().chunks;
  header.delta_size = static_cast<uint32_t>(delta_.size());
  header.output_size = static_cast<uint32_t>(output_size_);
  header.copy_number = copy_number_;
  header.window_end = window_.end;
  header.events_consumed = events_consumed_;
  const uint64_t position = ring.written.load();
  std::memcpy(ring.at(position), &header, sizeof header);
  std::memcpy(ring.at(position) + sizeof header + header.delta_size, output_, output_size_);
  output_size_ = 0;
  ring.written.store(position + header.record_size());
  if (!is_corked_) wake_host(channel::kForRecords);
}

// A digest needs the pre-images of whole pages.
bool Checkpointer::may_log_lines() const {
  return shared().control.logs_lines.load() && digest_request_ == 0 &&
         image_.page_count() <= std::numeric_limits<codec::LineNumber>::max() / kLinesPerPage;
}

void Checkpointer::write_logged_lines() {
  const auto write_whole = [this](codec::LineNumber line) {
    const PageNumber page = line / kLinesPerPage;
    if (!must_go_whole(page)) return false;
    delta_.whole(page, image_.page(page));
    return true;
  };
  const std::span<const codec::LineNumber> lines = Tracker::logged_lines();
  for (size_t first = 0; first < lines.size(); first += codec::kLinesPerRecord) {
    const auto some = lines.subspan(first, std::min(codec::kLinesPerRecord, lines.size() - first));
    do {
      make_room();  // which may widen the window
    } while (window_.first != window_.end && std::ranges::any_of(some, write_whole));
    delta_.logged_lines(some, Tracker::line_log().contents[first], Image::alias(0));
  }
}

void Checkpointer::write_dirty_pages() {
  const std::span<const uint64_t> order = tracker_.sort_dirty();
  for (size_t place = 0; place < order.size(); ++place) {
    if (place + kPrefetchPages < order.size())
      tracker_.prefetch(static_cast<uint32_t>(order[place + kPrefetchPages]));
    const auto page = static_cast<PageNumber>(order[place] >> 32);
    const auto index = static_cast<uint32_t>(order[place]);
    make_room();
    if (must_be_digested(page)) {
      std::atomic_ref(shared().digest()[page]).store(codec::hash_page(tracker_.pre_image(index)));
    }
    const bool written = tracker_.confirm_written(index);
    if (must_go_whole(page)) {
      delta_.whole(page, image_.page(page));
    } else if (written) {
      write_changes(index);
    }
  }
}

// Each was digested when it was spilled, and going whole mends whatever a resync has read of it.
void Checkpointer::write_released_pages() {
  tracker_.released().for_each([this](PageNumber page) {
    if (!delta_.has_room()) count(shared().status.turns);  // this takes long, and is no hang
    make_room();
    delta_.whole(page, image_.page(page));
  });
}

void Checkpointer::write_changes(size_t index) {
  const DirtyPage& dirty = tracker_.dirty()[index];
  const uint8_t* saved = tracker_.saved(index);
  if (dirty.saved_lines == ~uint64_t{0})
    return delta_.page(dirty.page, saved, image_.page(dirty.page), shared().control.sweeps.load());
  // The view that the stores went through is the one whose lines the CPU finds at once.
  delta_.lines(dirty.page, dirty.saved_lines, saved, Image::alias(dirty.page));
}

void Checkpointer::write_freed(PageRun run) {
  for (PageNumber page = run.first; page < run.first + run.count; ++page) {
    if (must_be_digested(page))
      std::atomic_ref(shared().digest()[page]).store(codec::hash_page(image_.page(page)));
    make_room();
    if (must_go_whole(page)) delta_.whole(page, kZeroPage);
  }
  make_room();
  delta_.zero(run.first, run.count);
}

bool Checkpointer::must_go_whole(PageNumber page) {
  return page >= window_.first && page < window_.end && sent_whole_.insert(page);
}

bool Checkpointer::must_be_digested(PageNumber page) {
  return digest_request_ != 0 && digested_.insert(page);
}

void Checkpointer::start_digest(uint64_t request) {
  const uint64_t wanted = shared().control.digest_request.load();
  if (wanted == 0 || wanted == digest_request_ || wanted > request) return;
  digest_request_ = wanted;
  digested_.clear();
  // This process may have written a slot after the host cleared the last digest.
  require(system_call(SYS_madvise, shared().digest(), image_.page_count() * sizeof(uint64_t), MADV_REMOVE),
          "clear its digest table");
}

// Pages count in the window in which they are sent. So an epoch longer than a window counts too few.
void Checkpointer::count_dirty_pages(Time now) {
  if (const int64_t window = now.time_since_epoch() / kDirtyWindow; window != dirty_window_) {
    dirty_window_ = window;
    dirty_in_window_.clear();
  }
  uint64_t distinct = 0;
  for (const DirtyPage& dirty : tracker_.dirty()) {
    if (!dirty.guessed && dirty_in_window_.insert(dirty.page)) ++distinct;
  }
  for (const codec::LineNumber line : Tracker::logged_lines())
    distinct += dirty_in_window_.insert(line / kLinesPerPage) ? 1 : 0;
  count(shared().status.dirty_pages, distinct);
}

}  // namespace ccr::guest
