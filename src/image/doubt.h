// The checks of pages that a replica has failed. Such a check does not say whose page has changed, so the
// replica goes on until a comparison of all copies has. Any thread may call.
#pragma once

#include <atomic>
#include <mutex>

#include "base/error.h"
#include "protocol/replication/entry.h"

namespace ccr::image {

inline constexpr int kInDoubt = EINPROGRESS;  // the code of a failed check that is not known to be damage

class Doubt {
 public:
  // Only a copy that a primary compares can appeal. For any other, a failed check is damage.
  void set_can_appeal(bool can_appeal) { can_appeal_.store(can_appeal, std::memory_order_relaxed); }
  bool can_appeal() const { return can_appeal_.load(std::memory_order_relaxed); }

  // Of the entry `index`. It succeeds if the copy has been cleared that far.
  Result<> on_failed_check(protocol::Index index, const Error& failure);
  // The same, but it also succeeds while the copy is only in doubt.
  Result<> pass_over(protocol::Index index, const Error& failure);

  bool is_open() const { return failed_ > cleared_; }
  protocol::Index failed() const { return failed_; }  // the latest
  protocol::Index cleared() const { return cleared_; }
  Error failure() const;
  void clear(protocol::Index through) { cleared_ = through; }

 private:
  std::atomic<bool> can_appeal_ = false;
  std::atomic<protocol::Index> failed_ = 0;
  std::atomic<protocol::Index> cleared_ = 0;
  mutable std::mutex mutex_;
  Error failure_;
};

}  // namespace ccr::image
