// Directory::follow_workloads. Every write of a record also writes one marker key, so that finding out
// whether anything changed costs a single small read, however many workloads there are.
#include <spdlog/spdlog.h>

#include <map>

#include "base/stop.h"
#include "directory/directory.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

using protocol::Record;
using protocol::WorkloadId;

constexpr Duration kCheckInterval = 200ms;    // bounds what a silent watch can add to a failover
constexpr Duration kFullReadInterval = 1min;  // in case etcd was replaced between two checks

class Follower {
 public:
  explicit Follower(Etcd& etcd) : etcd_(etcd) {}

  Result<WorkloadChanges> poll() {
    Result<WorkloadChanges> changes = read_changes();
    if (!changes) next_full_read_ = {};  // etcd may come back with other contents
    return changes;
  }

 private:
  Result<WorkloadChanges> read_changes() {
    const TxnResult check = CCR_TRY(etcd_.read({txn::get(keys::kChanged)}, Urgency::kFailover));
    const int64_t marker = check.ranges[0].revision();
    const bool full = Clock::now() >= next_full_read_ || marker < marker_;
    if (!full && marker == marker_) return WorkloadChanges{};
    const bool whole = CCR_TRY(read_records(full ? 0 : marker_));
    if (!whole) CCR_TRY(read_records(0));
    marker_ = marker;
    return compare();
  }

  // False if records have gone, which only a full read can name.
  Result<bool> read_records(int64_t after_revision) {
    const TxnResult result =
        CCR_TRY(etcd_.read({txn::get_prefix(keys::kWorkloads, after_revision)}, Urgency::kFailover));
    if (after_revision == 0) {
      stored_.clear();
      next_full_read_ = Clock::now() + kFullReadInterval;
    }
    for (const KeyValue& entry : result.ranges[0].entries) {
      const Result<Record>& record = stored_[entry.key] = decode_record(entry);
      if (!record) spdlog::warn("{}", record.error().message);
    }
    return std::ssize(stored_) == result.ranges[0].count;
  }

  Result<WorkloadChanges> compare() {
    WorkloadChanges changes;
    std::map<WorkloadId, uint64_t> vanished = announced_;
    for (const auto& [key, record] : stored_) {
      if (!record) continue;
      vanished.erase(record->spec.id);
      const auto known = announced_.find(record->spec.id);
      if (known == announced_.end() || known->second != record->version) changes.changed.push_back(*record);
    }
    changes.removed = CCR_TRY(deleted_among(vanished));
    for (const WorkloadId id : changes.removed) announced_.erase(id);
    for (const Record& record : changes.changed) announced_[record.spec.id] = record.version;
    return changes;
  }

  Result<std::vector<WorkloadId>> deleted_among(const std::map<WorkloadId, uint64_t>& vanished) {
    constexpr size_t kReadsPerTransaction = 100;  // etcd allows 128
    std::vector<WorkloadId> deleted;
    for (auto next = vanished.begin(); next != vanished.end();) {
      auto asked = next;
      std::vector<Json> reads;
      while (next != vanished.end() && reads.size() < kReadsPerTransaction) {
        reads.push_back(txn::get(keys::tombstone(next->first)));
        reads.push_back(txn::get(keys::set_aside(next++->first)));
      }
      const TxnResult result = CCR_TRY(etcd_.read(std::move(reads)));
      for (size_t read = 0; read < result.ranges.size(); read += 2, ++asked) {
        if (result.ranges[read].first() != nullptr || result.ranges[read + 1].first() != nullptr)
          deleted.push_back(asked->first);
      }
    }
    return deleted;
  }

  Etcd& etcd_;
  int64_t marker_ = 0;  // its revision, as read before `stored_` was
  Time next_full_read_{};
  std::map<std::string, Result<Record>> stored_;  // by key
  std::map<WorkloadId, uint64_t> announced_;      // versions
};

}  // namespace

void Directory::follow_workloads(const std::function<void(const WorkloadChanges&)>& callback,
                                 const std::stop_token& stop) {
  Follower follower(*etcd_);
  Doorbell doorbell(*etcd_, keys::kChanged);
  bool first = true;
  bool failing = false;
  while (!stop.stop_requested()) {
    const Result<WorkloadChanges> changes = follower.poll();
    if (!changes) {
      if (!std::exchange(failing, true)) spdlog::warn("{}", changes.error().message);
      sleep_unless_stopped(kCheckInterval, stop);
      continue;
    }
    if (std::exchange(failing, false)) spdlog::info("etcd answers again");
    if (std::exchange(first, false) || !changes->changed.empty() || !changes->removed.empty())
      callback(*changes);
    doorbell.wait(kCheckInterval);
  }
}

}  // namespace ccr::directory
