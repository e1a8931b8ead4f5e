#include "witness/log_reader.h"

#include <fcntl.h>

#include <ranges>

#include "base/thread.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Position;

constexpr size_t kSegmentsAtOnce = 4;  // in a hurry: one thread reads and checks about 1 GB a second

tl::unexpected<Error> damaged(const Folder& folder, SegmentNumber number, uint64_t offset) {
  return fail("{} is damaged at byte {}", folder.segment(number).string(), offset);
}

// One segment, without the entries' bodies.
struct Scan {
  SegmentNumber number = 0;
  Result<uint64_t> capacity;  // a crash may leave the segment after the last without a header
  uint64_t end = 0;
  bool closed = false;
  std::optional<LogState> state;  // nothing if it has no batch
  Cuts cuts;
  std::vector<std::pair<Serial, Entry>> entries;
};

Result<Scan> scan_segment(const Folder& folder, SegmentNumber number) {
  // A write of a process that died must not land after this reading, and over its successor's.
  CCR_TRY(folder.open_segment(number, O_WRONLY).and_then(&DirectFile::lock));
  SegmentReader reader = CCR_TRY(SegmentReader::open(folder, number, Pace::full_speed()));
  Scan scan{number, reader.read_capacity()};
  while (!scan.closed) {
    std::optional<Batch> batch = CCR_TRY(reader.next());
    if (!batch) break;
    scan.closed = batch->closes_segment;
    scan.state = batch->state;
    if (batch->cuts) scan.cuts = std::move(*batch->cuts);
    for (Serial serial = batch->first_serial(); const Entry& entry : batch->entries) {
      scan.entries.emplace_back(serial++, Entry{entry.position, entry.previous_checksum});
    }
  }
  scan.end = reader.offset();
  // A batch is written only once the one before it is durable.
  if (!scan.closed && CCR_TRY(reader.has_later_batch())) return damaged(folder, number, scan.end);
  return scan;
}

// Works back from the newest segment until it has seen every entry past the release mark.
class Recovery {
 public:
  Recovery(const Folder& folder, const LogStart& start, const Position& checkpoint)
      : folder_(folder), first_(start.segment), first_serial_(start.serial), checkpoint_(checkpoint) {
    end_.state = {0, checkpoint, checkpoint.index, start.serial};
  }

  Result<LogEnd> run() {
    const SegmentNumber newest = CCR_TRY(list_segments());
    for (SegmentNumber count = newest - first_ + 1; count > 0 && !has_seen_enough(); --count) {
      scans_.push_front(CCR_TRY(scan_segment(folder_, first_ + count - 1)));
      take_in(scans_.front());
    }
    // The newest file is part of the log only if the one before it was closed.
    const bool has_unused = scans_.size() > 1 && !scans_.back().state && !scans_.rbegin()[1].closed;
    if (has_unused) scans_.pop_back();
    CCR_TRY(check_segments());
    CCR_TRY(check_entries());
    if (has_unused) end_.unused = newest;
    CCR_TRY(summarize());
    CCR_TRY(reopen(scans_.back()));
    return std::move(end_);
  }

 private:
  Result<SegmentNumber> list_segments() {
    SegmentNumber next = first_;
    for (const SegmentNumber number : CCR_TRY(folder_.list_segments())) {
      if (number < first_) {
        end_.merged.push_back(number);
      } else if (number == next) {
        ++next;
      } else {
        return missing(next);
      }
    }
    if (next == first_) return missing(first_);
    return next - 1;
  }

  bool has_seen_enough() const {
    return has_state_ && end_.state.released.index + unreleased_.size() >= end_.state.last_index;
  }

  void take_in(Scan& scan) {
    if (scan.state && !std::exchange(has_state_, true)) {
      end_.state = *scan.state;
      end_.cuts = scan.cuts;
      if (end_.state.released.index <= checkpoint_.index) end_.state.released = checkpoint_;
      end_.state.last_index = std::max(end_.state.last_index, checkpoint_.index);
    }
    for (const auto& [serial, entry] : std::views::reverse(scan.entries)) {
      const protocol::Index index = entry.position.index;
      if (serial < first_serial_ || index <= end_.state.released.index) continue;
      if (!is_dropped(end_.cuts, serial, index)) unreleased_.push_front(entry);
    }
    scan.entries = {};
  }

  Result<> check_segments() const {
    for (const Scan& scan : scans_) {
      if (!scan.capacity) return tl::unexpected(scan.capacity.error());
      if (!scan.closed && &scan != &scans_.back()) return damaged(folder_, scan.number, scan.end);
    }
    if (scans_.back().closed) return missing(scans_.back().number + 1);
    return {};
  }

  Result<> check_entries() {
    Position last = end_.state.released;
    for (const Entry& entry : unreleased_) {
      if (!entry.follows(last)) break;
      last = entry.position;
      end_.unreleased.push_back(last);
    }
    if (last.index != end_.state.last_index) {
      return fail("the log in {} lacks entry {}", folder_.path.string(), last.index + 1);
    }
    return {};
  }

  Result<> summarize() {
    for (SegmentNumber number = first_; number < scans_.front().number; ++number) {
      const DirectFile file = CCR_TRY(folder_.open_segment(number, O_RDONLY));
      end_.segments.push_back({number, CCR_TRY(file.size()), end_.state.released.index});
    }
    for (const Scan& scan : scans_) {
      end_.segments.push_back({scan.number, scan.end, scan.state.value_or(end_.state).last_index});
    }
    return {};
  }

  // If only the process died, its last batch may be readable and not yet durable. That batch may have closed
  // the segment before the current one.
  Result<> reopen(const Scan& current) {
    for (const Scan& scan : scans_) {
      end_.current.file = CCR_TRY(folder_.open_segment(scan.number, O_WRONLY));
      CCR_TRY(end_.current.file.sync());
    }
    CCR_TRY(end_.current.file.lock());
    end_.current = {std::move(end_.current.file), current.number, *current.capacity, current.end};
    return {};
  }

  tl::unexpected<Error> missing(SegmentNumber number) const {
    return fail("{} is missing", folder_.segment(number).string());
  }

  const Folder& folder_;
  const SegmentNumber first_;
  const Serial first_serial_;
  const Position checkpoint_;
  std::deque<Scan> scans_;
  std::deque<Entry> unreleased_;
  bool has_state_ = false;
  LogEnd end_;
};

// Returns whether it was the range's last.
bool add_if_in_range(PlacedEntry placed, const LogRange& range, std::vector<PlacedEntry>& entries) {
  const protocol::Index index = placed.entry.position.index;
  if (placed.serial < range.start.serial || is_dropped(range.cuts, placed.serial, index)) return false;
  entries.push_back(std::move(placed));
  return index >= range.through;
}

// Those of the range, as far as this segment has them.
Result<std::vector<PlacedEntry>> read_segment(const Folder& folder, const LogRange& range,
                                              SegmentNumber number, Pace& pace) {
  SegmentReader reader = CCR_TRY(SegmentReader::open(folder, number, pace));
  CCR_TRY(reader.read_capacity());
  std::vector<PlacedEntry> entries;
  for (bool closed = false; !closed;) {
    std::optional<Batch> batch = CCR_TRY(reader.next());
    if (!batch) return damaged(folder, number, reader.offset());
    EntryPlace place{number, reader.batch_end()};
    for (const Entry& entry : batch->entries) place.offset -= size_of(entry);
    for (Serial next = batch->first_serial(); Entry & entry : batch->entries) {
      place.offset += std::exchange(place.size, size_of(entry));
      if (add_if_in_range({std::move(entry), place, next++}, range, entries)) return entries;
    }
    closed = batch->closes_segment;
  }
  return entries;
}

Result<std::vector<PlacedEntry>> recall_or_read(const Folder& folder, const LogRange& range,
                                                SegmentNumber number, Pace& pace, const Recall& recall) {
  std::optional<std::vector<PlacedEntry>> recalled = recall ? recall(number) : std::nullopt;
  if (!recalled) return read_segment(folder, range, number, pace);
  CCR_TRY(pace.admit(0));
  std::vector<PlacedEntry> entries;
  for (PlacedEntry& placed : *recalled) {
    if (add_if_in_range(std::move(placed), range, entries)) break;
  }
  return entries;
}

}  // namespace

Result<LogEnd> recover_log(const Folder& folder, const LogStart& start, const Position& checkpoint) {
  return Recovery(folder, start, checkpoint).run();
}

Result<LogStart> read_entries(const Folder& folder, const LogRange& range, Pace& pace,
                              const std::function<Result<>(const Entry&)>& visit) {
  return read_placed_entries(folder, range, pace,
                             [&](const Entry& entry, const EntryPlace&) { return visit(entry); });
}

Result<LogStart> read_placed_entries(const Folder& folder, const LogRange& range, Pace& pace,
                                     const PlacedVisit& visit, const Recall& recall) {
  Position last = range.after;
  if (last.index == range.through) return range.start;
  // Those past the range's end may fail, and nobody asks.
  std::deque<std::future<Result<std::vector<PlacedEntry>>>> ahead;
  for (SegmentNumber number = range.start.segment;; ++number) {
    while (number != range.start.segment && pace.is_urgent() && ahead.size() < kSegmentsAtOnce) {
      auto reading = start_async(
          [&, later = number + ahead.size()] { return recall_or_read(folder, range, later, pace, recall); });
      if (!reading) break;
      ahead.push_back(std::move(*reading));
    }
    const std::vector<PlacedEntry> entries =
        CCR_TRY(ahead.empty() ? recall_or_read(folder, range, number, pace, recall) : ahead.front().get());
    if (!ahead.empty()) ahead.pop_front();
    for (const auto& [entry, place, serial] : entries) {
      if (!entry.follows(last))
        return fail("the log in {} lacks entry {}", folder.path.string(), last.index + 1);
      CCR_TRY(visit(entry, place));
      last = entry.position;
      if (last.index == range.through) return LogStart{number, serial + 1};
    }
  }
}

Result<FoundEntry> find_last_entry(const Folder& folder, const LogRange& range, Pace& pace) {
  for (SegmentNumber number = range.start.segment;; ++number) {
    const std::vector<PlacedEntry> entries = CCR_TRY(read_segment(folder, range, number, pace));
    if (!entries.empty() && entries.back().entry.position.index == range.through)
      return FoundEntry{entries.back().entry.position, {number, entries.back().serial + 1}};
  }
}

Result<Entry> reread_entry(const Folder& folder, protocol::Index index, const EntryPlace& place,
                           AlignedBuffer& buffer, Pace& pace) {
  const DirectFile file = CCR_TRY(folder.open_segment(place.segment, O_RDONLY));
  const uint64_t lead = place.offset % kSectorSize;
  const std::span<uint8_t> sectors = buffer.first(round_up(lead + place.size));
  CCR_TRY(file.read(sectors, place.offset - lead, pace));
  Reader reader(sectors.subspan(lead, place.size));
  Result<Entry> entry = protocol::read_entry(reader);
  if (!entry || entry->position.index != index) return damaged(folder, place.segment, place.offset);
  return entry;
}

}  // namespace ccr::witness
