// What an archiver knows of its archive, and what it makes of that. Its threads share one, under a lock.
#pragma once

#include <condition_variable>
#include <deque>

#include "archive/audit.h"
#include "archive/base_schedule.h"
#include "archive/mender.h"
#include "archive/shipper.h"

namespace ccr::archive {

// No I/O: the news and the time go in.
class Progress {
 public:
  explicit Progress(protocol::Record sealed) : record(std::move(sealed)) {}

  // A witness hears of a release late, or never. So the log is measured against the primary's own word.
  void on_primary(const PrimaryState& state, Time asked);
  void on_step(const LogHeader& end, const Result<Shipper::Step>& step, Time began);
  void on_audit(const LogHeader& checked, const Audit::Finding& finding);
  void on_survey(const Mender::Outcome& outcome);

  bool is_own() const { return last.workload == record.spec.id && last.owner == record.spec.id; }
  bool is_restorable() const;                                                      // its last moment
  bool is_whole() const { return survey.era == last.era && survey.is_settled(); }  // or as whole as it can be
  std::optional<uint64_t> based(const LogHeader& end) const;  // as in Stored, if the log ends there
  std::string obstacle() const;                               // empty unless something fails
  ArchiverState state(Time now) const;

  protocol::Record record;
  std::vector<Witness> witnesses;
  bool has_served = false;
  LogHeader last;
  int64_t age_us = 0;              // the log's, by now
  UnixMicros whole_until = 0;      // the log has all that was released by then
  std::optional<Time> safe_until;  // all that was released before can be restored
  std::optional<Base> base;        // of the last moment, without its lists
  std::optional<Error> damage;     // to what that moment needs
  Survey survey;
  std::string log_problem;
  std::string primary_problem;
  std::string audit_problem;
  std::string base_problem;
  std::string hole_problem;
  std::string pruning_problem;
  bool wants_record = false;
  uint64_t steps = 0;

 private:
  std::string problem() const;

  std::deque<std::pair<Time, PrimaryState>> awaited_;  // which the log has yet to reach
  Number based_era_ = 0;                               // it needs no image of the record's witnesses
  std::pair<protocol::GenerationId, protocol::Index> whole_through_;
  bool was_audited_ = false;
  bool is_gone_ = false;
};

// Any thread may call.
class SharedProgress {
 public:
  explicit SharedProgress(const protocol::Record& record) : name_(record.spec.name), progress_(record) {}

  Progress get() const;
  void update(const std::function<void(Progress&)>& change);
  // Keeps the outcome in that field, and logs when a problem begins or ends.
  void note_problem(std::string Progress::* which, const Result<>& outcome);
  // Until it is so, but no longer than `limit`. False if a stop was requested.
  bool wait(const std::function<bool(const Progress&)>& is_so, Duration limit,
            const std::stop_token& stop) const;

 private:
  const std::string name_;
  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  Progress progress_;
};

}  // namespace ccr::archive
