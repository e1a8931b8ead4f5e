#include "witness/stored_files.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;

tl::unexpected<Error> lacks_entry_after(const protocol::Position& last) {
  return tl::unexpected(Error{fmt::format("its log does not go on from entry {}", last.index), ERANGE});
}

}  // namespace

uint64_t StoredFiles::log_bytes() const {
  uint64_t bytes = durable_.tail.offset;
  for (SegmentNumber number = manifest().log_start.segment; number < durable_.tail.segment; ++number) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(folder_.segment(number), error);
    if (!error) bytes += size;
  }
  return bytes;
}

Result<SegmentReader> StoredFiles::open_at(const LogTail& batch, Pace& pace) const {
  SegmentReader reader = CCR_TRY(SegmentReader::open(folder_, batch.segment, pace));
  reader.confine(batch.offset, batch.segment == durable_.tail.segment ? durable_.tail.offset : UINT64_MAX);
  return reader;
}

Result<Batch> StoredFiles::next_batch(SegmentReader& reader, SegmentNumber number) const {
  std::optional<Batch> batch = CCR_TRY(reader.next());
  if (!batch) return fail("{} is damaged at byte {}", folder_.segment(number).string(), reader.offset());
  return std::move(*batch);
}

// An entry that no cut drops comes after every batch at which the log ended sooner.
Result<LogTail> StoredFiles::seek(Index after, Pace& pace) const {
  SegmentNumber low = manifest().log_start.segment;
  SegmentNumber end = durable_.tail.segment + (durable_.tail.offset > kFirstBatchOffset ? 1 : 0);
  while (low + 1 < end) {
    const SegmentNumber middle = low + (end - low) / 2;
    SegmentReader reader = CCR_TRY(open_at({middle, kFirstBatchOffset}, pace));
    (CCR_TRY(next_batch(reader, middle)).state.last_index <= after ? low : end) = middle;
  }
  return LogTail{low, kFirstBatchOffset};
}

Result<> StoredFiles::read_log(LogCursor& cursor, Index through, size_t enough_bytes, Pace& pace,
                               const std::function<void(const Entry&)>& visit) const {
  if (cursor.last.index < checkpoint().index) return lacks_entry_after(cursor.last);
  through = std::min(through, durable_.state.last_index);
  if (cursor.last.index >= through) return {};

  const LogStart& start = manifest().log_start;
  const bool knows_batch = cursor.batch && cursor.batch->segment >= start.segment;
  LogTail place = knows_batch ? *cursor.batch : CCR_TRY(seek(cursor.last.index, pace));
  protocol::Position last = cursor.last;
  SegmentReader reader = CCR_TRY(open_at(place, pace));
  for (size_t bytes = 0;; place.offset = reader.offset()) {
    Batch batch = CCR_TRY(next_batch(reader, place.segment));
    for (Serial next = batch.first_serial(); const Entry& entry : batch.entries) {
      const Serial serial = next++;
      const Index index = entry.position.index;
      if (index <= last.index || serial < start.serial || is_dropped(durable_.cuts, serial, index)) continue;
      if (!entry.follows(last)) return lacks_entry_after(last);
      last = entry.position;
      bytes += size_of(entry);
      visit(entry);
      if (index < through && bytes < enough_bytes) continue;
      cursor = {last, place};
      return {};
    }
    if (batch.closes_segment) reader = CCR_TRY(open_at({++place.segment, kFirstBatchOffset}, pace));
  }
}

Result<> StoredFiles::read_image(Pace& pace,
                                 const std::function<Result<>(BlockNumber, ByteView)>& visit) const {
  AlignedBuffer buffer;
  for (const auto& [block, extent] : manifest().blocks) {
    const ByteView encoded = CCR_TRY(image_->read(block, extent, buffer, pace));
    CCR_TRY(visit(block, encoded));
  }
  return {};
}

}  // namespace ccr::witness
