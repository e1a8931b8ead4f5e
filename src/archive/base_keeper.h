// Sees to it that an archive's moments can be restored: it checks the store, takes bases, has holes mended,
// and prunes. The calls block.
#pragma once

#include "archive/progress.h"
#include "archive/records.h"

namespace ccr::archive {

class BaseKeeper {
 public:
  // `progress` must outlive it.
  BaseKeeper(const Site& site, const Archive& archive, SharedProgress& progress, std::optional<Duration> keep)
      : site_(site), archive_(archive), progress_(progress), keep_(keep), audit_(archive) {}

  // Give each of these a thread.
  void keep_auditing(const std::stop_token& stop);
  void keep_bases(const std::stop_token& stop);

  // From any thread. Whether all that the last moment needs has been read, and is sound.
  Result<bool> audit();

 private:
  void prune_if_due();
  void mend_if_due(Mender& mender, const std::stop_token& stop);
  Result<> take_base_if_due(Witnesses& witnesses, const std::stop_token& stop);
  Result<Base> take_base(Witnesses& witnesses, const BasePlan& plan, const Progress& begun,
                         const std::stop_token& stop) const;
  Result<Number> await_entry(const LogHeader& begun, protocol::Index index,
                             const std::stop_token& stop) const;

  const Site site_;
  const Archive archive_;
  SharedProgress& progress_;
  const std::optional<Duration> keep_;
  Time next_pruning_{};
  Time next_mending_{};
  bool log_lacks_image_ = false;  // the last that a witness sent

  std::mutex audit_mutex_;
  Audit audit_;
  std::atomic<Time> next_audit_{};
};

}  // namespace ccr::archive
