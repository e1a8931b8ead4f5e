// Directory::follow_workloads. The changes come from one watch. Since that may fall silent, every write of a
// record also writes one marker key, and a single small read shows whether the watch has missed anything.
#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "directory/backoff.h"
#include "directory/directory.h"
#include "directory/keys.h"
#include "directory/watch.h"

namespace ccr::directory {
namespace {

using protocol::Record;
using protocol::WorkloadId;

constexpr Duration kCheckInterval = 200ms;
constexpr Duration kUrgentCheckInterval = 20ms;
constexpr int kRestPerCheck = 4;
constexpr Duration kFullReadInterval = 1min;  // in case etcd was replaced between two checks
constexpr Backoff::Pace kAfterFailure{20ms, 400ms, 2};
constexpr Backoff::Pace kNewWatches{20ms, 5s};

// What etcd holds, and how that differs from what was last announced.
class View {
 public:
  void put(const KeyValue& entry) {
    const uint64_t digest = checksum(as_bytes(entry.value));
    if (const auto known = stored_.find(entry.key); known != stored_.end() && known->second.digest == digest)
      return;
    erase(entry.key);
    Result<Record> record = decode_record(entry);
    const WorkloadId id = record ? record->spec.id : 0;
    stored_[entry.key] = {id, digest};
    if (!record) return spdlog::warn("{}", record.error().message);
    vanished_.erase(id);
    changed_[entry.key] = std::move(*record);
  }

  void erase(const std::string& key) {
    changed_.erase(key);
    if (const auto gone = stored_.extract(key); gone && gone.mapped().id != 0)
      vanished_[gone.mapped().id] = true;
  }

  void keep_only(const Range& all) {
    std::vector<std::string> gone;
    for (const auto& [key, entry] : stored_) {
      if (!std::ranges::binary_search(all.entries, key, {}, &KeyValue::key)) gone.push_back(key);
    }
    for (const std::string& key : gone) erase(key);
  }

  // Deleting a workload whose record etcd has lost changes no record.
  void ask_again_about_vanished() {
    for (auto& [id, is_due] : vanished_) is_due = true;
  }

  Result<WorkloadChanges> take_changes(Etcd& etcd) {
    WorkloadChanges changes{.removed = CCR_TRY(find_deleted(etcd))};
    for (auto& [id, is_due] : vanished_) is_due = false;
    for (const WorkloadId id : changes.removed) vanished_.erase(id);
    for (auto& [key, record] : std::exchange(changed_, {})) changes.changed.push_back(std::move(record));
    return changes;
  }

  int64_t size() const { return std::ssize(stored_); }

 private:
  struct Stored {
    WorkloadId id = 0;  // 0 if it is unreadable
    uint64_t digest = 0;
  };

  Result<std::vector<WorkloadId>> find_deleted(Etcd& etcd) const {
    constexpr size_t kIdsPerTransaction = 50;  // etcd allows 128 reads
    std::vector<WorkloadId> due;
    for (const auto& [id, is_due] : vanished_) {
      if (is_due) due.push_back(id);
    }
    std::vector<WorkloadId> deleted;
    for (size_t first = 0; first < due.size(); first += kIdsPerTransaction) {
      const std::span ids = std::span(due).subspan(first, std::min(kIdsPerTransaction, due.size() - first));
      std::vector<Json> reads;
      for (const WorkloadId id : ids)
        reads.insert(reads.end(), {txn::get(keys::tombstone(id)), txn::get(keys::set_aside(id))});
      const TxnResult result = CCR_TRY(etcd.read(std::move(reads)));
      for (size_t index = 0; index < ids.size(); ++index) {
        if (result.ranges[2 * index].first() != nullptr || result.ranges[2 * index + 1].first() != nullptr)
          deleted.push_back(ids[index]);
      }
    }
    return deleted;
  }

  std::map<std::string, Stored> stored_;  // both by key
  std::map<std::string, Record> changed_;
  std::map<WorkloadId, bool> vanished_;  // and whether etcd has yet to be asked why
};

class Follower {
 public:
  explicit Follower(Etcd& etcd) : etcd_(etcd) {}

  // Returns once the watch has brought something, or a check was made.
  Result<WorkloadChanges> poll(const std::function<bool()>& is_urgent) {
    Result<WorkloadChanges> changes = advance(is_urgent).and_then([&] { return view_.take_changes(etcd_); });
    if (!changes) next_full_read_ = checked_at_ = {};  // etcd may come back with other contents
    return changes;
  }

 private:
  Result<> advance(const std::function<bool()>& is_urgent) {
    for (Time now = Clock::now(); now < checked_at_ + etcd_.stretch(kCheckInterval); now = Clock::now()) {
      const Time earliest =
          checked_at_ + std::clamp(kRestPerCheck * check_took_, kUrgentCheckInterval, kCheckInterval / 2);
      if (now >= earliest && is_urgent()) break;
      if (listen(now < earliest ? earliest : now + kUrgentCheckInterval)) return {};
    }
    const Time began = Clock::now();
    CCR_TRY(check());
    checked_at_ = Clock::now();
    check_took_ = checked_at_ - began;
    return {};
  }

  // Whether the watch has brought something.
  bool listen(Time deadline) {
    if (!watch_) {
      std::this_thread::sleep_until(deadline);
      return false;
    }
    const Result<std::vector<KeyChange>> changes = watch_->wait(deadline);
    if (!changes) {
      spdlog::debug("{}", changes.error().message);
      watch_.reset();
      next_full_read_ = {};
      return false;
    }
    for (const KeyChange& change : *changes) {
      if (change.entry.revision <= known_through_) continue;
      change.is_erased ? view_.erase(change.entry.key) : view_.put(change.entry);
    }
    if (changes->empty()) return false;
    known_through_ = std::max(known_through_, changes->back().entry.revision);
    was_behind_ = false;
    return true;
  }

  Result<> check() {
    const TxnResult read = CCR_TRY(etcd_.read({txn::get(keys::kChanged)}, Urgency::kFailover));
    const int64_t marker = read.ranges[0].revision();
    const bool went_back = marker < marker_ || read.revision < known_through_;
    if (std::exchange(marker_, marker) != marker) view_.ask_again_about_vanished();
    // A member that is frozen or cut off loses the race for that read.
    const Time now = Clock::now();
    const bool may_watch_anew = now >= new_watches_.due();
    if (went_back || (watch_ && watch_->member() != etcd_.preferred_member() && may_watch_anew))
      watch_.reset();
    listen(now);
    if (went_back || now >= next_full_read_) {
      CCR_TRY(read_records(0));
    } else if (marker > known_through_ && (!watch_ || was_behind_)) {
      if (CCR_TRY(read_records(known_through_)) && may_watch_anew) watch_.reset();
    }
    was_behind_ = marker > known_through_;
    if (!watch_ && may_watch_anew) watch_from(std::max(known_through_, read.revision), now);
    return {};
  }

  // It starts at the present, which is never compacted.
  void watch_from(int64_t revision, Time now) {
    if (now - new_watches_.due() > kNewWatches.longest) new_watches_.reset();
    new_watches_.note_try(now);
    watch_.emplace(etcd_, etcd_.preferred_member(), keys::kWorkloads, revision);
  }

  // Returns whether there were any. etcd goes through all records for this, however few have changed.
  Result<bool> read_records(int64_t after_revision) {
    const TxnResult result =
        CCR_TRY(etcd_.read({txn::get_prefix(keys::kWorkloads, after_revision)}, Urgency::kFailover));
    const Range& records = result.ranges[0];
    if (after_revision == 0) {
      view_.keep_only(records);
      view_.ask_again_about_vanished();
      next_full_read_ = Clock::now() + etcd_.stretch(kFullReadInterval);
    }
    for (const KeyValue& entry : records.entries) view_.put(entry);
    known_through_ = result.revision;
    // Only a full read can name the records that have gone.
    if (after_revision != 0 && view_.size() != records.count)
      return read_records(0).map([](bool) { return true; });
    return !records.entries.empty();
  }

  Etcd& etcd_;
  View view_;
  std::optional<Watch> watch_;
  Backoff new_watches_{kNewWatches};
  int64_t known_through_ = 0;  // the revision that `view_` has reached
  int64_t marker_ = 0;         // its revision at the last check
  bool was_behind_ = false;    // at that check, and the watch has been silent since
  Time checked_at_{};
  Duration check_took_{};
  Time next_full_read_{};
};

}  // namespace

void Directory::follow_workloads(const std::function<void(const WorkloadChanges&)>& callback,
                                 const std::stop_token& stop, const std::function<bool()>& is_urgent) {
  Follower follower(*etcd_);
  Backoff failures(kAfterFailure);
  bool first = true;
  while (!stop.stop_requested()) {
    const Result<WorkloadChanges> changes =
        follower.poll([&] { return stop.stop_requested() || (is_urgent && is_urgent()); });
    if (!changes) {
      if (!failures.has_begun()) spdlog::warn("{}", changes.error().message);
      failures.pause(stop);
      continue;
    }
    if (failures.has_begun()) spdlog::info("etcd answers again");
    failures.reset();
    if (std::exchange(first, false) || !changes->changed.empty() || !changes->removed.empty())
      callback(*changes);
  }
}

}  // namespace ccr::directory
