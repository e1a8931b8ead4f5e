#include "witness/scrub.h"

#include <fcntl.h>

#include <algorithm>

#include "witness/frame.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kImageSliceBytes = 16 * kMiB;  // as much as a segment, so that the log gets no more time
constexpr int kRecordDamage = ENOMSG;

// These files go through the page cache, which would vouch for a disk that has lost them.
Result<> evict(const Path& path, Pace& pace) {
  const Fd file = CCR_TRY(open_file(path, O_RDONLY));
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return pace.admit(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0));
}

Result<> check_manifest(const Folder& folder, const Manifest& installed, Pace& pace) {
  CCR_TRY(evict(folder.manifest(), pace));
  const Manifest stored = CCR_TRY(Manifest::load(folder));
  if (stored.member.id != folder.copy) return fail("{} is another copy's", folder.manifest().string());
  // A merge may have replaced it since.
  if (stored.checkpoint.position.index < installed.checkpoint.position.index)
    return fail("{} has gone back", folder.manifest().string());
  return {};
}

Result<> check_record(const Folder& folder, Pace& pace) {
  Result<> evicted = evict(folder.record(), pace);
  if (!evicted) return evicted.error().code == ENOENT ? Result<>() : evicted;  // a copy opens without one
  CCR_TRY(read_frame_file(folder.record(), kRecordFrame2, place_of({folder.copy})));
  return {};
}

Result<> check_blocks(const Folder& folder, const Manifest& manifest, ScrubCursor& cursor, Pace& pace) {
  const ImageFile image(CCR_TRY(DirectFile::open(folder.image(), O_RDONLY)), folder, 0);
  AlignedBuffer buffer;
  auto block = manifest.blocks.lower_bound(cursor.next);
  for (uint64_t bytes = 0; block != manifest.blocks.end() && bytes < kImageSliceBytes; ++block) {
    CCR_TRY(image.read(block->first, block->second, buffer, pace));
    bytes += block->second.size;
  }
  cursor.finished = block == manifest.blocks.end();
  if (!cursor.finished) cursor.next = block->first;
  return {};
}

// Unlike a restart, this knows where the log ends, so it does not take a bad last batch for a torn one.
Result<> check_segment(const Folder& folder, SegmentNumber number, const LogTail& tail, Pace& pace) {
  SegmentReader reader = CCR_TRY(SegmentReader::open(folder, number, pace));
  CCR_TRY(reader.read_capacity());
  while (number != tail.segment || reader.offset() < tail.offset) {
    const std::optional<Batch> batch = CCR_TRY(reader.next());
    if (!batch) return fail("{} is damaged at byte {}", folder.segment(number).string(), reader.offset());
    if (batch->closes_segment) break;
  }
  return {};
}

}  // namespace

Result<> scrub_slice(const Folder& folder, const Catalog& catalog, ScrubCursor& cursor, Pace& pace) {
  const Durable durable = catalog.durable();  // while it is held, none of that is used again
  const ManifestPtr& manifest = durable.manifest;
  if (!manifest) {
    cursor.finished = true;
  } else if (cursor.part == ScrubCursor::Part::kManifestAndRecord) {
    CCR_TRY(check_manifest(folder, *manifest, pace));
    if (Result<> record = check_record(folder, pace); !record) {
      if (is_damage(record.error())) record.error().code = kRecordDamage;
      return record;
    }
    cursor.finished = true;
  } else if (cursor.part == ScrubCursor::Part::kImage) {
    CCR_TRY(check_blocks(folder, *manifest, cursor, pace));
  } else {
    const LogTail& tail = durable.tail;
    const SegmentNumber number = std::max(cursor.next, manifest->log_start.segment);
    CCR_TRY(check_segment(folder, number, tail, pace));
    cursor.last_segment = cursor.last_segment.value_or(tail.segment);
    cursor.next = number + 1;
    cursor.finished = number >= *cursor.last_segment;
  }
  return {};
}

bool is_disk_error(const Error& error) {
  constexpr std::array kCodes{EIO,     EROFS,   EFBIG,  ENXIO,     ENODEV, ENODATA,
                              EBADMSG, EUCLEAN, EILSEQ, EREMOTEIO, ENOLINK};
  return std::ranges::count(kCodes, error.code) > 0;
}

// ccr's own checks fail with no code, or for a frame's version with ENOTSUP.
bool is_damage(const Error& error) {
  constexpr std::array kCodes{0, ENOTSUP, kRecordDamage, ENOENT, ENOTDIR, EISDIR};
  return std::ranges::count(kCodes, error.code) > 0 || is_disk_error(error);
}

bool is_loss(const Error& error) { return is_damage(error) && error.code != kRecordDamage; }

}  // namespace ccr::witness
