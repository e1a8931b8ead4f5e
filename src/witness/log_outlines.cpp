#include "witness/log_outlines.h"

#include <atomic>

#include "codec/delta.h"
#include "witness/frame.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kMostBytes = 64 * kMiB;
constexpr uint64_t kLogPerKeptByte = 16;
constexpr uint64_t kAdvanceBytes = 16 * kKiB;  // a dense segment may begin with sparse entries

struct Head {
  protocol::Position position;
  uint64_t previous_checksum;
  Serial serial;
  uint32_t offset;
  uint32_t size;
};

std::atomic<uint64_t> all_claimed_bytes = 0;

}  // namespace

LogOutlines::~LogOutlines() {
  drop_open();
  forget_before(std::numeric_limits<SegmentNumber>::max());
}

void LogOutlines::drop_open() {
  open_.reset();
  all_claimed_bytes -= std::exchange(open_claim_, 0);
}

void LogOutlines::note_batch(const Batch& batch, SegmentNumber segment, uint64_t offset) {
  if (offset == kFirstBatchOffset) {
    drop_open();
    open_.emplace();
    open_entry_bytes_ = 0;
  }
  if (!open_) return;
  Bytes head;
  Batch{batch.state, batch.cuts}.encode(head);
  EntryPlace place{segment, offset + kFrameHeaderSize + head.size()};
  for (Serial serial = batch.first_serial(); const protocol::Entry& entry : batch.entries) {
    place.offset += std::exchange(place.size, size_of(entry));
    if (!add({entry, place, serial++})) return drop_open();
  }
  const uint64_t added = open_->size() - std::exchange(open_claim_, open_->size());
  all_claimed_bytes += added;
  if (all_claimed_bytes > kMostBytes) return drop_open();
  if (!batch.closes_segment) return;
  Blob outline = Blob::copy_of(*std::exchange(open_, std::nullopt));
  const std::scoped_lock lock(mutex_);
  if (closed_.emplace(segment, std::move(outline)).second) open_claim_ = 0;
}

bool LogOutlines::add(const PlacedEntry& placed) {
  const auto& [entry, place, serial] = placed;
  Reader reader(entry.body.view());
  const ByteView pages = reader.sized();
  if (!reader.ok()) return false;  // for the merge to find
  const ByteView kept = pages.first(pages.size() - codec::whole_page_bytes(pages));
  open_entry_bytes_ += place.size;
  if (open_->size() + kept.size() + reader.remaining() > kAdvanceBytes + open_entry_bytes_ / kLogPerKeptByte)
    return false;
  Bytes body;
  Writer(body).sized(kept);
  append(body, reader.rest());
  Writer writer(*open_);
  writer.fixed(Head{entry.position, entry.previous_checksum, serial, static_cast<uint32_t>(place.offset),
                    static_cast<uint32_t>(place.size)});
  writer.sized(body);
  return true;
}

std::optional<std::vector<PlacedEntry>> LogOutlines::recall(SegmentNumber segment) const {
  std::unique_lock lock(mutex_);
  const auto found = closed_.find(segment);
  if (found == closed_.end()) return std::nullopt;
  const Blob outline = found->second;
  lock.unlock();
  std::vector<PlacedEntry> entries;
  for (Reader reader(outline.view()); reader.remaining() > 0;) {
    const auto head = reader.fixed<Head>();
    entries.push_back({{head.position, head.previous_checksum, Blob::copy_of(reader.sized())},
                       {segment, head.offset, head.size},
                       head.serial});
  }
  return entries;
}

void LogOutlines::forget_before(SegmentNumber segment) {
  const std::scoped_lock lock(mutex_);
  for (; !closed_.empty() && closed_.begin()->first < segment; closed_.erase(closed_.begin()))
    all_claimed_bytes -= closed_.begin()->second.size();
}

}  // namespace ccr::witness
