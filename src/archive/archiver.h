// Keeps one workload's archive up to date, on three threads: one ships the log, one follows the record and
// tells the hosts how far the log is, and one takes bases and prunes.
#pragma once

#include <condition_variable>

#include "archive/base_schedule.h"
#include "archive/records.h"
#include "archive/shipper.h"

namespace ccr::archive {

class Archiver {
 public:
  struct Options {
    std::optional<Duration> keep;     // or for ever
    std::optional<Duration> max_lag;  // if set, it enlists the archive
  };
  // `record` is sealed.
  Archiver(const Site& site, Archive archive, protocol::Record record, const Options& options);

  // Until `stop`, or the workload is deleted or replaced. It outlasts any failure, except of its first look
  // at a store that answers.
  Result<> run(const std::stop_token& stop);

  struct Progress {
    protocol::Record record;
    std::vector<Witness> witnesses{};
    LogHeader last{};
    std::optional<BaseWriter::Base> base{};  // the newest, without its lists
    std::optional<Time> safe_until{};        // all that was released before can be restored
    Duration peak_lag{};                     // just before that last moved
    std::string log_problem{};
    std::string base_problem{};

    bool is_restorable() const;
    std::string problem() const;
  };
  Progress progress() const;  // from any thread

 private:
  using Update = std::function<void(Progress&)>;

  Result<> ship(const std::stop_token& stop);
  Result<> give_way();
  void watch(const std::stop_token& stop);
  Result<> read_record();
  void tell_hosts(std::map<protocol::CopyId, Feed>& feeds);
  void tend_bases(const std::stop_token& stop);
  Result<> take_base_if_due(const std::stop_token& stop);
  Result<BaseWriter::Base> take_base(const BasePlan& plan, const Progress& begun,
                                     const std::stop_token& stop) const;
  void note_base(BaseWriter::Base base);
  void note_problem(std::string Progress::* which, const Result<>& outcome);
  void update(const Update& change);

  const Site site_;
  const Archive archive_;
  const protocol::Spec spec_;  // for its name and id
  const Options options_;
  std::atomic<bool> is_deleted_ = false;

  mutable std::mutex mutex_;
  Progress progress_;
  bool wants_record_ = false;
  std::condition_variable_any record_wanted_;
};

}  // namespace ccr::archive
