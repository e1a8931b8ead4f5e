// A witness's share of its disk: it keeps the store's account with the DiskBudget, and gives back what the
// store's files hold and do not need. The Merger owns it.
#pragma once

#include "witness/catalog.h"
#include "witness/checkpoint_sizes.h"
#include "witness/segment_supply.h"

namespace ccr::witness {

class MergeRoom {
 public:
  MergeRoom(DiskBudget& disk, ImageFile& image, Catalog& catalog, SegmentSupply& supply)
      : disk_(disk), image_(image), catalog_(catalog), supply_(supply) {}
  void open(std::function<void()> on_pressure) { account_.emplace(disk_, std::move(on_pressure)); }  // first

  // From any thread, but these two from one at a time. None of these blocks.
  DiskBudget::Room declare(const Catalog::Surplus& surplus, bool is_freeing);  // returns the room after that
  void book_checkpoint(protocol::Index from, uint64_t bytes) { checkpoints_.set(from, bytes); }
  void close() { account_->set({}); }
  uint64_t slack() const { return gap_bytes_ + supply_.spare_bytes(); }
  bool is_short(const DiskBudget::Room& room) const;  // all haste is needed, and readers must give way
  // Further entries would take the room of a merge, and waiting will free some.
  bool must_wait(uint64_t held_bytes) const;
  void reserve(uint64_t bytes) { reserved_ = static_cast<int64_t>(bytes); }  // for the merge that runs
  void reserve_manifest(uint64_t bytes) { next_manifest_bytes_ = bytes; }    // likewise, booked or not

  // From the merge's threads.
  void spend(uint64_t bytes);  // of that
  // These two while no block is being written. The first returns how much the next writes may use again.
  Result<uint64_t> take_gaps();
  Result<> tidy(bool gives_slack_back);  // frees what no manifest in use needs

 private:
  DiskBudget& disk_;
  ImageFile& image_;
  Catalog& catalog_;
  SegmentSupply& supply_;
  std::atomic<uint64_t> gap_bytes_ = 0;  // in the image's file, while no merge is using them
  std::atomic<int64_t> reserved_ = 0;
  std::atomic<uint64_t> next_manifest_bytes_ = 0;
  CheckpointSizes checkpoints_;
  std::optional<DiskBudget::Account> account_;
};

}  // namespace ccr::witness
