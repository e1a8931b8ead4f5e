#include "witness/change_sorter.h"

#include <fcntl.h>

#include "base/hash.h"
#include "codec/compress.h"

namespace ccr::witness {
namespace {

using codec::Change;

constexpr size_t kPagesPerStripe = kBlocksPerStripe * kPagesPerBlock;
constexpr size_t kMemoryLimit = 16 * kMiB;
constexpr size_t kPieceLimit = 248 * kKiB;
constexpr size_t kStagingLimit = 256 * kKiB;
// Compressing again costs more than the I/O that it saves, until the file outgrows the log by this much.
constexpr uint64_t kMaxExpansion = 3;

struct [[gnu::packed]] ChangeHeader {
  protocol::Index index;
  PageNumber page;
  uint16_t size_or_count;  // a kZero has no payload, and the others have a count of 1
  Change::Kind kind;
};

Result<> visit_changes(ByteView changes, const ChangeSorter::Visit& visit) {
  for (Reader reader(changes); reader.remaining() > 0;) {
    const auto header = reader.fixed<ChangeHeader>();
    const bool zero = header.kind == Change::Kind::kZero;
    const uint32_t count = zero ? header.size_or_count : 1;
    CCR_TRY(
        visit(header.index, {header.kind, header.page, count, reader.raw(zero ? 0 : header.size_or_count)}));
  }
  return {};
}

}  // namespace

ChangeSorter::ChangeSorter(Path directory, PageNumber page_count, Pace& pace)
    : directory_(std::move(directory)),
      page_count_(page_count),
      pace_(pace),
      stripes_((page_count + kPagesPerStripe - 1) / kPagesPerStripe) {}

Result<> ChangeSorter::add(const protocol::Entry& entry) {
  encoded_bytes_ += entry.body.size();
  for (Change change : CCR_TRY(decoder_.decode(entry.pages(), page_count_))) {
    for (const PageNumber end = change.page + change.count; change.page < end; change.page += change.count) {
      change.count = std::min<uint32_t>(end - change.page, kPagesPerBlock - change.page % kPagesPerBlock);
      CCR_TRY(add_change(entry.position.index, change));
    }
  }
  if (bytes_in_memory_ < kMemoryLimit) return {};
  for (Stripe& stripe : stripes_) CCR_TRY(spill(stripe));
  return {};
}

Result<> ChangeSorter::add_change(protocol::Index index, const Change& change) {
  if (change.payload.size() > UINT16_MAX) return fail("entry {} has an oversized change", index);
  const auto size_or_count =
      static_cast<uint16_t>(change.kind == Change::Kind::kZero ? change.count : change.payload.size());
  const ChangeHeader header{index, change.page, size_or_count, change.kind};
  Stripe& stripe = stripes_[change.page / kPagesPerStripe];
  append(stripe.recent, {reinterpret_cast<const uint8_t*>(&header), sizeof header});
  append(stripe.recent, change.payload);
  bytes_in_memory_ += sizeof header + change.payload.size();
  return stripe.recent.size() < kPieceLimit ? Result<>() : spill(stripe);
}

Result<> ChangeSorter::spill(Stripe& stripe) {
  if (stripe.recent.empty()) return {};
  const size_t start = staged_.size();
  const bool compressed = file_size_ > kMaxExpansion * encoded_bytes_;
  if (compressed) {
    codec::compress(stripe.recent, staged_);
  } else {
    append(staged_, stripe.recent);
  }
  const ByteView piece = ByteView(staged_).subspan(start);
  stripe.spilled.push_back(
      {file_size_ + start, checksum(piece), static_cast<uint32_t>(piece.size()), compressed});
  bytes_in_memory_ -= stripe.recent.size();
  stripe.recent = Bytes();
  return write_staged(staged_.size() / kStagingLimit * kStagingLimit);
}

Result<> ChangeSorter::finish() { return write_staged(staged_.size()); }

Result<> ChangeSorter::write_staged(size_t size) {
  if (size == 0) return {};
  if (!file_) file_ = CCR_TRY(DirectFile::open(directory_, O_RDWR | O_TMPFILE));
  CCR_TRY(file_->write(write_buffer_.padded(ByteView(staged_).first(size)), file_size_, pace_));
  file_size_ += size;
  staged_.erase(staged_.begin(), staged_.begin() + static_cast<ptrdiff_t>(size));
  return {};
}

bool ChangeSorter::has_changes(StripeNumber stripe) const {
  return !stripes_[stripe].spilled.empty() || !stripes_[stripe].recent.empty();
}

Result<> ChangeSorter::read(StripeNumber stripe, AlignedBuffer& buffer, const Visit& visit) const {
  Bytes expanded;
  for (const Piece& piece : stripes_[stripe].spilled) {
    const ByteView changes = CCR_TRY(read_piece(piece, buffer, expanded));
    CCR_TRY(visit_changes(changes, visit));
  }
  return visit_changes(stripes_[stripe].recent, visit);
}

Result<ByteView> ChangeSorter::read_piece(const Piece& piece, AlignedBuffer& buffer, Bytes& expanded) const {
  const size_t lead = piece.offset % kSectorSize;
  const std::span<uint8_t> sectors = buffer.first(round_up(lead + piece.size));
  CCR_TRY(file_->read(sectors, piece.offset - lead, pace_));
  const ByteView bytes = sectors.subspan(lead, piece.size);
  if (checksum(bytes) != piece.checksum) return fail("a scratch file in {} is damaged", directory_.string());
  if (!piece.compressed) return bytes;
  expanded.clear();
  CCR_TRY(codec::decompress(bytes, 2 * kPieceLimit, expanded));
  return ByteView(expanded);
}

}  // namespace ccr::witness
