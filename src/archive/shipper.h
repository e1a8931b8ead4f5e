// Adds a workload's released entries to the log of its archive. It keeps nothing that the log's last object
// does not say, so any number of shippers may take turns or race. One thread calls it, and the calls block.
#pragma once

#include "archive/sources.h"
#include "archive/uploads.h"

namespace ccr::archive {

enum class Standing : uint8_t {
  kOwner,
  kHandedOver,
  kReplaced,  // by a take-over
  kStranger,
};
Standing standing_of(const protocol::Record& record, const LogHeader& last);
// A new archive in an emptied bucket, or under a bare mount point, would look as healthy as the one that is
// gone.
Result<> check_may_begin(const protocol::Record& record, const std::string& url);

class Shipper {
 public:
  Shipper(Archive archive, LogSource& source) : archive_(std::move(archive)), source_(source) {}

  struct Step {
    Standing standing = Standing::kOwner;
    bool has_more = false;      // released entries wait
    bool wants_record = false;  // the one that it was given may be out of date
  };
  Result<Step> step(const protocol::Record& record, Time now);  // adds one object to the log at most
  // The loss of the very last object cannot be noticed. So this puts an empty one behind any with entries.
  Result<> seal();

  const LogHeader& last() const { return last_.header; }  // as far as it knows

 private:
  Result<> refresh(Time now);
  Result<Batch> begin_run(const protocol::Record& record, LogHeader& header);
  Result<> read_on(const protocol::Record& record, LogHeader& header, Batch& batch, Uploads& pieces);
  Result<> append(const LogHeader& header, std::span<const protocol::Entry> entries);

  const Archive archive_;
  LogSource& source_;
  LogObject last_;
  std::optional<Time> confirmed_;  // when that was known to be the last
  Time wrote_{};
  Time followed_{};  // when its witness last had a primary
};

}  // namespace ccr::archive
