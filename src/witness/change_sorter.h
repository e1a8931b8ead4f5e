// Turns the log's order into the image's, in bounded memory. Changes gather in an arena. When that is full
// they are sorted into stripes of a few blocks, and go compressed to memory that the host can spare, and
// after that to a file without a name. If the disk has no room to spare either, it gives up, and only notes
// which stripes change. One thread adds at a time; after finish, any number may read.
#pragma once

#include <map>
#include <optional>

#include "base/mapping.h"
#include "codec/compress.h"
#include "codec/line_bins.h"
#include "protocol/replication/entry.h"
#include "witness/direct_file.h"
#include "witness/folder.h"
#include "witness/piece_packer.h"

namespace ccr::witness {

using StripeNumber = uint32_t;
inline constexpr BlockNumber kBlocksPerStripe = 8;
inline constexpr size_t kPagesPerStripe = kBlocksPerStripe * kPagesPerBlock;
inline constexpr uint64_t kStripeBytes = kBlocksPerStripe * kBlockSize;

using PageSets = std::vector<codec::PageSet>;  // one for each block

// Whether the change is to one of those pages alone. Null stands for none.
inline bool is_left_out(const PageSets* pages, const codec::Change& change) {
  return pages != nullptr && change.kind != codec::Change::Kind::kZero &&
         (*pages)[change.page / kPagesPerBlock][change.page % kPagesPerBlock];
}

// Calls `take` for each part of a change that keeps to one block.
template <typename Take>
Result<> split_at_blocks(codec::Change change, const Take& take) {
  for (const PageNumber end = change.page + change.count; change.page < end; change.page += change.count) {
    change.count = std::min<uint32_t>(end - change.page, kPagesPerBlock - change.page % kPagesPerBlock);
    CCR_TRY(take(change));
  }
  return {};
}

class ChangeSorter {
 public:
  ChangeSorter(const Folder& folder, PageNumber page_count, const PageSets* left_out, Pace& pace);

  Result<> add(const protocol::Entry& entry);
  Result<> add_change(protocol::Index index, const codec::Change& change);  // one that keeps to its block
  Result<> finish();
  bool has_changes(StripeNumber stripe) const { return stripes_[stripe].changed; }
  uint64_t sorted_bytes(StripeNumber stripe) const { return stripes_[stripe].bytes; }
  void give_up();  // frees its file; no Cursor works from then on
  bool has_given_up() const { return given_up_; }

  // Gives a stripe's changes in the order added. None but a record of lines reaches over the end of a block.
  class Cursor {
   public:
    static constexpr protocol::Index kEnd = UINT64_MAX;

    explicit Cursor(const ChangeSorter& sorter) : sorter_(&sorter) {}
    Result<> read_ahead(std::span<const StripeNumber> stripes);  // all their changes, in few reads
    Result<> start(StripeNumber stripe);
    Result<> advance();
    protocol::Index index() const { return index_; }  // of the change's entry, or kEnd
    const codec::Change& change() const { return change_; }

   private:
    Result<> load_next_piece();
    Result<ByteView> read(uint64_t offset, size_t size);

    const ChangeSorter* sorter_;
    StripeNumber stripe_ = 0;
    size_t next_piece_ = 0;
    AlignedBuffer ahead_buffer_;
    std::map<uint64_t, ByteView> ahead_;  // by offset in the file
    AlignedBuffer buffer_;
    PiecePacker packer_;
    Reader piece_{{}};
    protocol::Index index_ = kEnd;
    codec::Change change_{};
  };

 private:
  enum class Place : uint8_t {
    kPlain,  // in memory and not compressed, if all fitted in the arena
    kMemory,
    kFile,
  };
  struct Piece {
    uint64_t offset;
    uint64_t checksum;  // of one in the file
    uint32_t size;
    Place place;
  };
  struct Stripe {
    std::vector<Piece> pieces;
    uint64_t bytes = 0;  // of those in the file
    uint32_t in_arena = 0;
    bool changed = false;
  };

  std::vector<uint32_t> sorted_offsets() const;
  Result<> spill_arena();
  Result<> empty_arena();
  Result<> add_piece(Stripe& stripe, ByteView changes);
  bool borrow(size_t size);
  Result<> write_staged(size_t size);

  const Folder folder_;
  DiskBudget::Loan loan_{*folder_.disk};
  const PageNumber page_count_;
  const PageSets* const left_out_;
  Pace& pace_;
  codec::Decoder decoder_;
  std::vector<Stripe> stripes_;
  codec::LineBins bins_{kPagesPerStripe, static_cast<uint32_t>(stripes_.size())};
  Mapping arena_;
  size_t arena_used_ = 0;
  bool given_up_ = false;

  bool has_spilled_ = false;
  MemoryLoan memory_loan_;
  uint64_t borrowed_ = 0;
  Mapping in_memory_;  // not from malloc, which would keep as much for each thread
  uint64_t memory_used_ = 0;
  std::optional<DirectFile> file_;
  uint64_t file_size_ = 0;
  PiecePacker packer_;
  Bytes staged_;  // what follows the file's end
  AlignedBuffer write_buffer_;
};

}  // namespace ccr::witness
