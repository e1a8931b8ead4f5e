// Directory::follow_workloads. The changes come from a watch. Since that may fall silent, every write of a
// record also writes one marker key, and a single small read shows whether the watch has missed anything.
//
// A follower of some racks watches only the copies of their records that keys::rack_records has. A host of
// 0.5.0 writes no such copy. So it also scans the names of the records that have changed, and reads each
// unless a copy of the same revision shows that it is another rack's.
#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "directory/backoff.h"
#include "directory/directory.h"
#include "directory/keys.h"
#include "directory/record_view.h"
#include "directory/watch.h"

namespace ccr::directory {
namespace {

constexpr Duration kCheckInterval = 200ms;
constexpr Duration kUrgentCheckInterval = 20ms;
constexpr int kRestPerCheck = 4;
constexpr int64_t kMostRests = 5;
constexpr Duration kFullReadInterval = 1min;  // in case etcd was replaced between two checks
constexpr Duration kTurnsAfterFailure = 1s;   // stretched, less itself
constexpr Backoff::Pace kAfterFailure{20ms, 400ms, 2};
constexpr Backoff::Pace kNewWatches{20ms, 5s};
constexpr size_t kRecordsPerRead = 100;  // etcd allows 128 steps

// Of a record or of its copy. No workload's name has a slash.
KeyValue as_record(KeyValue entry) {
  entry.key = keys::kWorkloads + entry.key.substr(entry.key.rfind('/') + 1);
  return entry;
}

class Follower {
 public:
  Follower(Etcd& etcd, const std::vector<std::string>& racks) : etcd_(etcd) {
    for (const std::string& rack : racks) copies_.push_back(keys::rack_records(rack));
  }

  // Returns once the watch has brought something, or a check was made.
  Result<WorkloadChanges> poll(const std::function<bool()>& is_urgent) {
    Result<WorkloadChanges> changes = advance(is_urgent).and_then([&] { return view_.take_changes(etcd_); });
    if (changes) return changes;
    checked_at_ = {};
    doubt_contents();
    return changes;
  }

 private:
  bool follows_all() const { return copies_.empty(); }

  // etcd may come back with other contents. But all gateways of a fleet must not fall on one that was only
  // too busy, so they take turns.
  void doubt_contents() {
    if (std::exchange(has_doubt_, true)) return;
    const Duration turns = etcd_.stretch(kTurnsAfterFailure) - kTurnsAfterFailure;
    next_full_read_ = std::min(next_full_read_, Clock::now() + Duration(random_id() % (turns.count() + 1)));
  }

  // In a large fleet it grows while clients go on waiting, since then all gateways' may.
  Duration rest_before_urgent_check() const {
    const Duration usual = std::clamp(kRestPerCheck * check_took_, kUrgentCheckInterval, kCheckInterval / 2);
    return usual + (etcd_.stretch(usual) - usual) * std::min(urgent_checks_, kMostRests);
  }

  Result<> advance(const std::function<bool()>& is_urgent) {
    for (Time now = Clock::now(); now < checked_at_ + etcd_.stretch(kCheckInterval); now = Clock::now()) {
      const Time earliest = checked_at_ + rest_before_urgent_check();
      if (now >= earliest && is_urgent()) break;
      if (now >= earliest + kCheckInterval) urgent_checks_ = 0;
      if (listen(now < earliest ? earliest : now + kUrgentCheckInterval)) return {};
    }
    const Time began = Clock::now();
    ++urgent_checks_;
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
      doubt_contents();
      return false;
    }
    for (const KeyChange& change : *changes) {
      heard_through_ = std::max(heard_through_, change.entry.revision);
      const KeyValue entry = follows_all() ? change.entry : as_record(change.entry);
      if (entry.revision <= known_through_ || view_.has_seen(entry)) continue;
      change.is_erased ? view_.erase(entry.key) : view_.put(entry);
    }
    if (follows_all() && !changes->empty()) known_through_ = std::max(known_through_, heard_through_);
    return !changes->empty();
  }

  Result<> check() {
    std::vector<Json> reads(1, txn::get(keys::kChanged));
    for (const std::string& prefix : copies_)
      reads.push_back(txn::keys_only(txn::get_prefix(prefix, known_through_)));
    const TxnResult read = CCR_TRY(etcd_.read(std::move(reads), Urgency::kFailover));
    const int64_t marker = read.ranges[0].revision();
    const bool went_back = marker < marker_ || read.revision < std::max(known_through_, heard_through_);
    if (std::exchange(marker_, marker) != marker) view_.ask_again_about_vanished();
    // A member that is frozen or cut off loses the race for that read.
    const Time now = Clock::now();
    const bool may_watch_anew = now >= new_watches_.due();
    if (went_back || (watch_ && watch_->member() != etcd_.preferred_member() && may_watch_anew))
      watch_.reset();
    listen(now);
    if (went_back) next_full_read_ = {};
    if (now >= next_full_read_) {
      CCR_TRY(read_records(0));
      owed_ = 0;
    } else {
      const bool watch_lags = CCR_TRY(follows_all() ? catch_up_with_all() : catch_up_with_racks(read));
      if (watch_lags && may_watch_anew) watch_.reset();
    }
    if (!watch_ && may_watch_anew) watch_from(std::max(known_through_, read.revision), now);
    return {};
  }

  // These two return whether the watch has missed something, which it has had since the last check to bring.
  Result<bool> catch_up_with_all() {
    const bool is_behind = marker_ > known_through_;
    const bool is_silent = !watch_ || std::exchange(owed_, 0) > heard_through_;
    if (is_behind && is_silent) return read_records(known_through_);
    if (is_behind) owed_ = heard_through_ + 1;
    return false;
  }

  Result<bool> catch_up_with_racks(const TxnResult& read) {
    const bool is_silent = std::exchange(owed_, 0) > heard_through_;
    std::vector<std::string> missed;
    for (const KeyValue& copy :
         read.ranges | std::views::drop(1) | std::views::transform(&Range::entries) | std::views::join) {
      if (view_.has_seen(as_record(copy))) continue;
      missed.push_back(as_record(copy).key);
      owed_ = std::max(owed_, copy.revision);
    }
    CCR_TRY(fetch(missed));
    if (marker_ > known_through_ && Clock::now() >= next_scan_) CCR_TRY(read_records(known_through_));
    return is_silent;
  }

  // It starts at the present, which is never compacted.
  void watch_from(int64_t revision, Time now) {
    if (now - new_watches_.due() > kNewWatches.longest) new_watches_.reset();
    new_watches_.note_try(now);
    heard_through_ = revision;
    watch_.emplace(etcd_, etcd_.preferred_member(), follows_all() ? std::vector{keys::kWorkloads} : copies_,
                   revision);
  }

  // Returns whether there were any. etcd goes through all records for this, however few have changed.
  Result<bool> read_records(int64_t after_revision) {
    std::vector<Json> reads(1, txn::get_prefix(keys::kWorkloads, after_revision));
    if (!follows_all()) {
      reads[0] = txn::keys_only(std::move(reads[0]));
      reads.push_back(txn::keys_only(txn::get_prefix(keys::kRackRecords, after_revision)));
    }
    const TxnResult result = CCR_TRY(etcd_.read(std::move(reads)));
    const Range& records = result.ranges[0];
    if (follows_all()) {
      for (const KeyValue& entry : records.entries) view_.put(entry);
    } else {
      CCR_TRY(fetch(set_other_racks_aside(records, result.ranges[1], after_revision == 0)));
      next_scan_ = Clock::now() + etcd_.stretch(kCheckInterval) - kCheckInterval;
    }
    if (after_revision == 0) {
      view_.keep_only(records);
      view_.ask_again_about_vanished();
      next_full_read_ = Clock::now() + etcd_.stretch(kFullReadInterval);
      has_doubt_ = false;
      heard_through_ = std::min(heard_through_, result.revision);
    }
    known_through_ = result.revision;
    // Only a full read can name the records that have gone.
    if (after_revision != 0 && view_.size() != records.count)
      return read_records(0).map([](bool) { return true; });
    return !records.entries.empty();
  }

  // Returns the keys of the rest. After a restore of etcd, a revision that was seen may mean something else.
  std::vector<std::string> set_other_racks_aside(const Range& records, const Range& copies, bool rereads) {
    std::set<std::pair<std::string, int64_t>> elsewhere;
    for (const KeyValue& copy : copies.entries) {
      if (std::ranges::count(copies_, copy.key.substr(0, copy.key.rfind('/') + 1)) == 0)
        elsewhere.emplace(as_record(copy).key, copy.revision);
    }
    std::vector<std::string> rest;
    for (const KeyValue& entry : records.entries) {
      if (elsewhere.contains({entry.key, entry.revision})) {
        view_.put_unread(entry);
      } else if (rereads || !view_.has_seen(entry)) {
        rest.push_back(entry.key);
      }
    }
    return rest;
  }

  Result<> fetch(std::span<const std::string> keys) {
    for (size_t first = 0; first < keys.size(); first += kRecordsPerRead) {
      const std::span some = keys.subspan(first, std::min(kRecordsPerRead, keys.size() - first));
      std::vector<Json> reads(some.size());
      std::ranges::transform(some, reads.begin(), txn::get);
      const TxnResult result = CCR_TRY(etcd_.read(std::move(reads)));
      for (size_t index = 0; index < some.size(); ++index) {
        const KeyValue* entry = result.ranges[index].first();
        entry != nullptr ? view_.put(*entry) : view_.erase(some[index]);
      }
    }
    return {};
  }

  Etcd& etcd_;
  std::vector<std::string> copies_;  // a prefix for each rack
  RecordView view_;
  std::optional<Watch> watch_;
  Backoff new_watches_{kNewWatches};
  int64_t known_through_ = 0;  // the revision up to which `view_` lacks nothing
  int64_t heard_through_ = 0;  // from the watch
  int64_t owed_ = 0;           // what the watch should reach by the next check
  int64_t marker_ = 0;         // its revision at the last check
  int64_t urgent_checks_ = 0;  // in a row
  bool has_doubt_ = false;
  Time checked_at_{};
  Duration check_took_{};
  Time next_full_read_{};
  Time next_scan_{};
};

}  // namespace

void Directory::follow_workloads(const std::function<void(const WorkloadChanges&)>& callback,
                                 const std::stop_token& stop, const std::function<bool()>& is_urgent,
                                 const std::vector<std::string>& racks) {
  Follower follower(*etcd_, racks);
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
