#include "witness/change_sorter.h"

#include <fcntl.h>

#include <algorithm>

#include "base/hash.h"

namespace ccr::witness {
namespace {

using codec::Change;

constexpr size_t kArenaSize = 12 * kMiB;
constexpr size_t kMostBorrowed = kGiB;
constexpr size_t kWriteSize = 512 * kKiB;
constexpr size_t kPrefetchDistance = 16;

ChangeHeader header_at(const uint8_t* record) {
  return Reader({record, sizeof(ChangeHeader)}).fixed<ChangeHeader>();
}

}  // namespace

ChangeSorter::ChangeSorter(const Folder& folder, PageNumber page_count, const PageSets* left_out, Pace& pace)
    : folder_(folder),
      page_count_(page_count),
      left_out_(left_out),
      pace_(pace),
      stripes_((page_count + kPagesPerStripe - 1) / kPagesPerStripe) {}

Result<> ChangeSorter::add(const protocol::Entry& entry) {
  // Only patches can be left out page by page.
  for (const Change& change :
       CCR_TRY(left_out_ == nullptr ? bins_.decode(decoder_, entry.pages(), page_count_)
                                    : decoder_.decode(entry.pages(), page_count_)))
    CCR_TRY(
        split_at_blocks(change, [&](const Change& part) { return add_change(entry.position.index, part); }));
  return {};
}

Result<> ChangeSorter::add_change(protocol::Index index, const Change& change) {
  if (is_left_out(left_out_, change)) return {};
  stripes_[change.page / kPagesPerStripe].changed = true;
  if (given_up_) return {};
  if (arena_.size() == 0) arena_ = CCR_TRY(Mapping::map(-1, kArenaSize));
  const size_t size_or_count = change.kind == Change::Kind::kZero ? change.count : change.payload.size();
  CCR_CHECK(size_or_count <= UINT16_MAX);
  const ChangeHeader header{index, change.page, static_cast<uint16_t>(size_or_count), change.kind};
  if (arena_used_ + header.record_size() > kArenaSize && !spill_arena()) {
    give_up();
    return {};
  }
  uint8_t* record = arena_.data() + arena_used_;
  std::memcpy(record, &header, sizeof header);
  std::copy_n(change.payload.data(), header.payload_size(), record + sizeof header);
  arena_used_ += header.record_size();
  ++stripes_[change.page / kPagesPerStripe].in_arena;
  return {};
}

Result<> ChangeSorter::spill_arena() {
  if (!std::exchange(has_spilled_, true) && folder_.borrow_memory) {
    in_memory_ = CCR_TRY(Mapping::map(-1, kMostBorrowed));
    memory_loan_ = folder_.borrow_memory();
  }
  return empty_arena();
}

void ChangeSorter::give_up() {
  given_up_ = true;
  file_.reset();
  loan_.end();
  arena_ = Mapping();
  in_memory_ = Mapping();
  memory_loan_ = nullptr;
}

Result<> ChangeSorter::finish() {
  if (given_up_) return {};
  if (!has_spilled_ && arena_used_ > 0) in_memory_ = CCR_TRY(Mapping::map(-1, arena_used_));
  if (!empty_arena() || !write_staged(staged_.size())) give_up();
  arena_ = Mapping();
  return {};
}

// A counting sort, which keeps the order within a stripe.
std::vector<uint32_t> ChangeSorter::sorted_offsets() const {
  std::vector<uint32_t> next_places;
  next_places.reserve(stripes_.size());
  uint32_t total = 0;
  for (const Stripe& stripe : stripes_) next_places.push_back(std::exchange(total, total + stripe.in_arena));
  std::vector<uint32_t> offsets(total);
  for (uint32_t offset = 0; offset < arena_used_;) {
    const ChangeHeader header = header_at(arena_.data() + offset);
    offsets[next_places[header.page / kPagesPerStripe]++] = offset;
    offset += header.record_size();
  }
  return offsets;
}

Result<> ChangeSorter::empty_arena() {
  const std::vector<uint32_t> offsets = sorted_offsets();
  Bytes piece;
  size_t next = 0;
  for (Stripe& stripe : stripes_) {
    while (stripe.in_arena > 0) {
      for (piece.clear(); stripe.in_arena > 0; --stripe.in_arena, ++next) {
        __builtin_prefetch(arena_.data() + offsets[std::min(next + kPrefetchDistance, offsets.size() - 1)]);
        const uint8_t* record = arena_.data() + offsets[next];
        const size_t size = header_at(record).record_size();
        if (piece.size() + size > kMaxPieceSize) break;
        append(piece, {record, size});
      }
      const size_t size = piece.size();
      piece.resize(size + kLineSize);  // for the packer
      CCR_TRY(add_piece(stripe, ByteView(piece).first(size)));
    }
  }
  arena_used_ = 0;
  return {};
}

Result<> ChangeSorter::add_piece(Stripe& stripe, ByteView changes) {
  const auto keep = [&](ByteView piece, Place place) {
    std::ranges::copy(piece, in_memory_.data() + memory_used_);
    stripe.pieces.push_back({memory_used_, 0, static_cast<uint32_t>(piece.size()), place});
    memory_used_ += piece.size();
    return Result<>();
  };
  if (!has_spilled_) return keep(changes, Place::kPlain);
  const size_t start = staged_.size();
  packer_.pack(changes, staged_);
  const ByteView piece = ByteView(staged_).subspan(start);
  if (!file_ && borrow(piece.size())) return keep(piece, Place::kMemory).map([&] { staged_.clear(); });
  if (!file_) file_ = CCR_TRY(DirectFile::open(folder_.path, O_RDWR | O_TMPFILE));
  stripe.pieces.push_back(
      {file_size_ + start, checksum(piece), static_cast<uint32_t>(piece.size()), Place::kFile});
  stripe.bytes += piece.size();
  return staged_.size() < kWriteSize ? Result<>() : write_staged(kWriteSize);
}

bool ChangeSorter::borrow(size_t size) {
  if (memory_used_ + size <= borrowed_) return true;
  const uint64_t wanted = memory_used_ + size + memory_used_ / 8;
  if (!memory_loan_ || wanted > kMostBorrowed || !memory_loan_(wanted)) return false;
  borrowed_ = wanted;
  return true;
}

Result<> ChangeSorter::write_staged(size_t size) {
  if (!file_) return {};
  if (!loan_.grow(size)) return fail("the disk has no room to spare");
  CCR_TRY(file_->write(write_buffer_.padded(ByteView(staged_).first(size)), file_size_, pace_));
  file_size_ += size;
  staged_.erase(staged_.begin(), staged_.begin() + static_cast<ptrdiff_t>(size));
  return {};
}

Result<> ChangeSorter::Cursor::read_ahead(std::span<const StripeNumber> stripes) {
  ahead_.clear();
  if (!sorter_->file_) return {};
  std::vector<Piece> pieces;
  for (const StripeNumber stripe : stripes)
    std::ranges::copy_if(sorter_->stripes_[stripe].pieces, std::back_inserter(pieces),
                         [](const Piece& piece) { return piece.place == Place::kFile; });
  std::ranges::sort(pieces, {}, &Piece::offset);
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (const Piece& piece : pieces) {
    const uint64_t begin = piece.offset - piece.offset % kSectorSize;
    if (ranges.empty() || begin > ranges.back().second) ranges.emplace_back(begin, begin);
    ranges.back().second = round_up(piece.offset + piece.size);
  }
  size_t total = 0;
  for (const auto& [begin, end] : ranges) total += end - begin;
  std::span<uint8_t> room = ahead_buffer_.first(total);
  for (const auto& [begin, end] : ranges) {
    CCR_TRY(sorter_->file_->read(room.first(end - begin), begin, sorter_->pace_));
    ahead_[begin] = room.first(end - begin);
    room = room.subspan(end - begin);
  }
  return {};
}

Result<> ChangeSorter::Cursor::start(StripeNumber stripe) {
  stripe_ = stripe;
  next_piece_ = 0;
  piece_ = Reader({});
  return advance();
}

Result<> ChangeSorter::Cursor::advance() {
  if (piece_.remaining() == 0) {
    index_ = kEnd;
    if (next_piece_ == sorter_->stripes_[stripe_].pieces.size()) return {};
    CCR_TRY(load_next_piece());
  }
  const auto header = piece_.fixed<ChangeHeader>();
  index_ = header.index;
  change_ = {header.kind, header.page, header.count(), piece_.raw(header.payload_size())};
  return {};
}

Result<> ChangeSorter::Cursor::load_next_piece() {
  const Piece& piece = sorter_->stripes_[stripe_].pieces[next_piece_++];
  if (piece.place != Place::kFile) {
    const ByteView kept(sorter_->in_memory_.data() + piece.offset, piece.size);
    piece_ = Reader(piece.place == Place::kPlain ? kept : CCR_TRY(packer_.unpack(kept)));
    return {};
  }
  const ByteView bytes = CCR_TRY(read(piece.offset, piece.size));
  if (checksum(bytes) != piece.checksum)
    return fail("a scratch file in {} is damaged", sorter_->folder_.path.string());
  piece_ = Reader(CCR_TRY(packer_.unpack(bytes)));
  return {};
}

Result<ByteView> ChangeSorter::Cursor::read(uint64_t offset, size_t size) {
  if (const auto after = ahead_.upper_bound(offset); after != ahead_.begin()) {
    const auto& [begin, bytes] = *std::prev(after);
    if (offset + size <= begin + bytes.size()) return bytes.subspan(offset - begin, size);
  }
  const size_t lead = offset % kSectorSize;
  const std::span<uint8_t> sectors = buffer_.first(round_up(lead + size));
  CCR_TRY(sorter_->file_->read(sectors, offset - lead, sorter_->pace_));
  return sectors.subspan(lead, size);
}

}  // namespace ccr::witness
