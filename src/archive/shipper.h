// Adds a workload's released entries to the log of its archive. It keeps nothing that the log's last object
// does not say, so any number of shippers may take turns or race. One thread calls it, and the calls block.
#pragma once

#include "archive/sources.h"
#include "archive/uploads.h"

namespace ccr::archive {

enum class Standing : uint8_t {
  kOwner,
  kReplaced,  // by a take-over
  kStranger,
};
Standing standing_of(const protocol::Record& record, const LogHeader& last);
// A new archive in an emptied bucket, or under a bare mount point, would look as healthy as the one that is
// gone.
Result<> check_may_begin(const protocol::Record& record, const std::string& url);

class Shipper {
 public:
  // It rests behind the mark of a finished hand-over, unless it `passes_marks`.
  Shipper(Archive archive, LogSource& source, bool passes_marks = false)
      : archive_(std::move(archive)), source_(source), passes_marks_(passes_marks) {}

  Result<> refresh(Time now);  // looks for the log's end, if that is due; each step does so too

  struct Step {
    Standing standing = Standing::kOwner;
    bool has_more = false;      // released entries wait
    bool wants_record = false;  // the one that it was given may be out of date
  };
  // Adds one object to the log at most. The log has all that was released by `whole_until`, if that is not 0.
  Result<Step> step(const protocol::Record& record, Time now, UnixMicros whole_until = 0);
  // The loss of the very last object cannot be noticed. So this puts an empty one behind any with entries.
  Result<> seal();

  const LogHeader& last() const { return last_.header; }  // as far as it knows
  int64_t age_us(Time now) const { return born_ ? (now - *born_) / 1us : 0; }

 private:
  bool wants_mark(const LogHeader& next, Time now) const;
  Result<Batch> begin_run(const protocol::Record& record, LogHeader& header);
  Result<> read_on(const protocol::Record& record, LogHeader& header, Batch& batch, Uploads& pieces);
  Result<> append(const LogHeader& header, std::span<const protocol::Entry> entries);

  const Archive archive_;
  LogSource& source_;
  const bool passes_marks_;
  LogObject last_;
  Number newest_claim_ = 0;        // as that was read
  std::optional<Time> confirmed_;  // when a listing last showed the log's end
  std::optional<Time> born_;       // when the log's age would have been 0
  Time wrote_{};
  Time followed_{};  // when its witness last had a primary
};

}  // namespace ccr::archive
