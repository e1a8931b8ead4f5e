// Keeps the log bounded, by folding its released part into the image, or by a Renewal. Any thread may call
// these, and none blocks. The merge has threads of its own, at a low priority.
#pragma once

#include "witness/catalog.h"
#include "witness/segment_supply.h"
#include "witness/store.h"
#include "witness/surge_break.h"

namespace ccr::witness {

// Spreads bulk I/O out, so that appends to the same disk hardly notice it, and sits out a surge while it has
// slack. Gives up when the store stops.
class GentlePace : public Pace {
 public:
  explicit GentlePace(const Background& background) : background_(background) {}
  Result<> admit(size_t bytes) override;
  bool is_urgent() const override { return slack() <= 0; }

 protected:
  virtual double slack() const { return 1; }  // how much of the full rest to take

 private:
  const Background& background_;
  std::mutex mutex_;
  Time next_turn_;
  SurgeBreak surge_break_;
};

class Merger {
 public:
  Merger(Folder folder, const Options& options, uint64_t image_bytes, std::shared_ptr<ImageFile> image,
         ManifestFile& manifest, Catalog& catalog, SegmentSupply& supply, Background& background);
  ~Merger();

  // Starts a merge if one is due. Call it whenever the catalog has changed.
  void consider();
  void hurry();  // as Store::merge_now
  bool backlogged() const { return is_hurried_ || catalog_.written_bytes() > allowance_; }
  std::optional<double> progress() const;   // from 0 to 1, while a merge is planned or runs
  std::shared_ptr<Renewal> take_renewal();  // as in Store

 private:
  class Schedule;
  enum class Renewed : uint8_t { kYes, kLater, kNo };

  Result<> run(bool takes_all);
  Result<uint64_t> merge_if_due();
  Result<uint64_t> merge_all();
  Result<bool> has_room_to_wait(const MergePlan& plan);
  Result<Renewed> renew_if_cheaper(const MergePlan& plan);
  void lend(Renewal& renewal);
  uint64_t headroom(const MergePlan& plan) const;
  Result<> merge(const MergePlan& plan, bool is_urgent = false);
  Result<> put_off(const Error& obstacle);
  void allow(uint64_t written_bytes);

  const Folder folder_;
  const uint64_t log_limit_;
  const bool waits_until_it_pays_;
  const uint64_t least_log_to_renew_;
  const uint64_t image_bytes_;
  const std::shared_ptr<ImageFile> image_;
  ManifestFile& manifest_;
  Catalog& catalog_;
  SegmentSupply& supply_;
  Background& background_;
  std::atomic<uint64_t> allowance_ = UINT64_MAX;  // the guest is slowed while written_bytes is past this
  std::atomic<double> progress_ = 0;
  std::atomic<Renewal*> offered_ = nullptr;
  std::atomic<bool> is_lent_ = false;
  std::atomic<bool> is_hurried_ = false;

  // The merge's thread has these.
  uint64_t claimed_bytes_ = 0;           // of the disk, for its next merge
  std::optional<uint64_t> first_asked_;  // for the renewal that is due, in written bytes
  int merges_before_renewal_ = 0;

  std::mutex mutex_;
  std::atomic<bool> merging_ = false;
  uint64_t threshold_;           // of mergeable bytes, past which a merge may be due
  bool lacks_room_ = false;      // the last merge did
  protocol::Index cleared_ = 0;  // the last failed check for which a merge was begun
};

}  // namespace ccr::witness
