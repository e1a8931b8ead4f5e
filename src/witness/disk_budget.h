// The one owner of a disk's free space. A host has one for each file system, which all its files there share.
// See journal/disk-budget.md.
//
// Each witness has an Account, which reserves the room for its next merge. Files that can do without room get
// at most half of what is left. The witnesses' logs take the rest, and are merged sooner as it shrinks.
//
// Any thread may call. Those calls that look at the file system say so, and the others never block.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>

#include "witness/files.h"

namespace ccr::witness {

inline constexpr uint64_t kLeastFreeInodes = 64;  // a disk with fewer counts as full
// Beside its image, a witness needs this much to run at all: for two segments, and a step of a merge.
inline constexpr uint64_t kLeastWorkingBytes = 64 * kMiB;

class DiskBudget {
 public:
  static constexpr uint64_t kFloorBytes = 8 * kMiB;  // for small files, and for entries that are on their way

  // As of the last look. The first two are less all reserves, and so may be negative.
  struct Room {
    int64_t at_hand = 0;
    int64_t in_all = 0;  // with the accounts' slack
    uint64_t free = 0;
    bool is_being_freed = false;

    bool wants_slack() const { return std::cmp_less(at_hand, kLeastWorkingBytes); }
    bool wants_merge(uint64_t log_bytes) const;  // of so much log
  };

  struct Needs {
    uint64_t reserved = 0;
    uint64_t slack = 0;      // that its files hold, and that it gives back when that is wanted
    uint64_t mergeable = 0;  // of log
    bool is_freeing = false;
    uint64_t passing = 0;  // of its files and its reserve: all that neither the image nor a reader keeps
  };

  class Account {
   public:
    // While room is short, and once after, each look calls `on_pressure`. That may be just after the end.
    Account(DiskBudget& budget, std::function<void()> on_pressure);
    Account(const Account&) = delete;
    ~Account();

    void set(const Needs& needs);

   private:
    friend DiskBudget;
    DiskBudget& budget_;
    const std::function<void()> on_pressure_;
    Needs needs_;
  };

  // The room of a file without a name, which its owner can do without.
  class Loan {
   public:
    explicit Loan(DiskBudget& budget) : budget_(budget) {}
    Loan(const Loan&) = delete;
    ~Loan() { end(); }

    bool grow(uint64_t bytes);  // looks
    void end() { budget_.lent_bytes_ -= std::exchange(bytes_, 0); }

   private:
    DiskBudget& budget_;
    uint64_t bytes_ = 0;
  };

  explicit DiskBudget(Path folder, Files& files = Files::of_kernel())
      : folder_(std::move(folder)), files_(files) {}

  Room room() const;
  uint64_t room_for_checkpoint() const;  // of each witness, even if all have so large a one at once
  const Path& folder() const { return folder_; }
  Files& files() const { return files_; }  // of that disk

  // These look.
  Room look();  // the caller holds no lock
  Result<uint64_t> free_bytes(uint64_t inodes = kLeastFreeInodes) const;
  bool admits(uint64_t bytes, uint64_t held);  // whether such files, which have `held`, may grow by so much

 private:
  Room sum_up() const;

  const Path folder_;
  Files& files_;
  std::atomic<uint64_t> lent_bytes_ = 0;

  std::mutex looking_;  // so that an older figure never replaces a newer one
  mutable std::mutex mutex_;
  std::list<Account*> accounts_;
  Needs total_;
  size_t freeing_ = 0;             // accounts
  uint64_t free_ = INT64_MAX / 2;  // until the first look
  bool was_short_ = false;
};

// Of the file system that the folder is on: one of those, or else a new one. The first if there is no folder.
std::shared_ptr<DiskBudget> budget_for(const Path& folder,
                                       const std::vector<std::shared_ptr<DiskBudget>>& known);

}  // namespace ccr::witness
