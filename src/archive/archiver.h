// Keeps one workload's archive up to date. One thread ships the log, one compares that with what the primary
// has released, one follows the record and the replicas, and two are a BaseKeeper's.
#pragma once

#include "archive/base_keeper.h"

namespace ccr::archive {

class Archiver {
 public:
  struct Options {
    std::optional<Duration> keep;     // or for ever
    std::optional<Duration> max_lag;  // if set, it enlists the archive
    bool passes_marks = false;        // as for a Shipper
  };
  // `record` is sealed.
  Archiver(const Site& site, Archive archive, const protocol::Record& record, const Options& options);

  // Until `stop`, or the workload is deleted or replaced. It outlasts any failure, except of its first look
  // at a store that answers.
  Result<> run(const std::stop_token& stop);

  // From any thread.
  Progress progress() const { return progress_.get(); }
  Result<bool> audit() { return bases_.audit(); }
  Result<> read_record();
  bool has_enlisted() const { return has_enlisted_; }  // whatever the record says by now

 private:
  Result<> ship(const std::stop_token& stop);
  Result<Shipper::Step> ship_once(Shipper& shipper, Sources& sources, Time now);
  Result<> give_way(uint64_t claims);
  void keep_primary_told(const std::stop_token& stop);
  void watch(const std::stop_token& stop);
  void tell_replicas(std::map<protocol::CopyId, Feed>& feeds);

  const Site site_;
  const Archive archive_;
  const protocol::Spec spec_;  // for its name and id
  const Options options_;
  std::set<std::string> stored_contacts_;
  uint64_t halted_for_ = 0;  // that count of claims
  std::atomic<bool> is_deleted_ = false;
  std::atomic<bool> has_enlisted_ = false;
  SharedProgress progress_;
  BaseKeeper bases_{site_, archive_, progress_, options_.keep};
};

}  // namespace ccr::archive
