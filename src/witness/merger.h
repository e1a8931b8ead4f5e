// Keeps the log within its limit and its disk: it decides when a Merge or a Renewal is due, and how fast that
// goes. Any thread may call these, and none blocks. The work has threads of its own, which give way.
#pragma once

#include "witness/merge_room.h"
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
  void open_account(std::function<void()> on_pressure) { room_.open(std::move(on_pressure)); }  // first

  // Starts a merge if one is due. Call it whenever the catalog has changed.
  void consider();
  void on_pressure();    // of the disk; nothing starts before the first consider, since holds may be missing
  void on_last_block();  // of the first fill, which now waits for entries, so that none may be held back
  void book_checkpoint(protocol::Index from, uint64_t bytes);  // as in Store
  bool backlogged() const { return catalog_.written_bytes() > allowance_; }
  Wait wait() const;  // as in Store
  bool could_free_room() const { return catalog_.has_merged_segments() || room_.slack() > 0; }
  std::optional<double> progress() const;   // from 0 to 1, while a merge is planned or runs
  std::shared_ptr<Renewal> take_renewal();  // as in Store

 private:
  class Schedule;
  enum class Renewed : uint8_t { kYes, kLater, kNo };

  enum class Task : uint8_t { kTidy, kOutwaitReaders, kMergeIfItPays, kMergeForRoom, kMergeAll };

  std::optional<Task> next_task(const DiskBudget::Room& room, uint64_t mergeable);
  Result<> run(Task task);
  Result<> merge_or_put_off(Task task);
  Result<uint64_t> merge_if_due(bool needs_room);
  Result<uint64_t> merge_all();
  MergeScope scope_of(uint64_t most_bytes) const;
  Result<Renewed> renew_if_cheaper(const MergePlan& plan);
  void lend(Renewal& renewal);
  uint64_t headroom(const MergePlan& plan) const;
  Result<> merge(const MergePlan& plan, bool is_urgent = false);
  Result<uint64_t> room_for_step(uint64_t wanted, uint64_t for_growth);
  void outwait_readers() const;
  Result<> put_off(const Error& obstacle);
  void allow(uint64_t written_bytes);

  const Folder folder_;
  const uint64_t log_limit_;
  const bool may_merge_;
  const bool waits_until_it_pays_;
  const uint64_t least_log_to_renew_;
  const uint64_t image_bytes_;
  const std::shared_ptr<ImageFile> image_;
  ManifestFile& manifest_;
  Catalog& catalog_;
  SegmentSupply& supply_;
  Background& background_;
  MergeRoom room_;
  std::atomic<bool> has_considered_ = false;
  std::atomic<bool> has_all_blocks_ = false;
  std::atomic<uint64_t> held_bytes_ = 0;          // of released log, that no merge may take yet
  std::atomic<uint64_t> allowance_ = UINT64_MAX;  // the guest is slowed while written_bytes is past this
  std::atomic<double> progress_ = 0;
  std::atomic<Renewal*> offered_ = nullptr;
  std::atomic<bool> is_lent_ = false;

  // The merge's thread has these.
  std::optional<uint64_t> first_asked_;  // for the renewal that is due, in written bytes
  int merges_before_renewal_ = 0;
  bool is_checkpoint_too_large_ = false;  // at the end of the last merge's stretch
  bool awaits_renewal_ = false;           // the primary was busy. Between merges it is under the mutex.

  std::mutex mutex_;
  std::atomic<bool> merging_ = false;
  uint64_t threshold_;  // of mergeable bytes, past which a merge may be due
  // After a merge was put off, want of room calls for the next only then, or with so much free.
  Time retry_at_{};
  uint64_t retry_with_ = 0;
  bool lacks_room_ = false;  // the last merge did
  bool was_tidied_ = false;
  bool had_to_wait_ = false;
  protocol::Index cleared_ = 0;  // the last failed check for which a merge was begun
};

}  // namespace ccr::witness
