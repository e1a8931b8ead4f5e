#include "protocol/record_keeper.h"

#include "protocol/timing.h"

namespace ccr::protocol {

RecordKeeper::RecordKeeper(Environment& environment, Record known, int64_t revision)
    : environment_(environment), record_(std::move(known)), revision_(revision), wanted_(revision == 0) {}

bool RecordKeeper::can_propose(Time now) const {
  return !asked_at_ && now >= next_request_ && revision_ != 0 && fault_.empty() && !deleted_;
}

void RecordKeeper::propose(Record record, Time now) {
  CCR_CHECK(can_propose(now));
  record.version = record_.version + 1;
  asked_at_ = now;
  unsettled_ = true;
  environment_.swap(record, revision_);
}

void RecordKeeper::on_lookup(const Result<Lookup>& lookup, Time now) {
  const Time asked_at = *std::exchange(asked_at_, std::nullopt);
  next_poll_ = now + kLookupInterval;
  if (!lookup) {
    wanted_ = true;
    if (!failing_since_) failing_since_ = asked_at;
    const bool urgent = now - *failing_since_ < kLookupInterval;
    next_request_ = now + (urgent ? kRetryInterval : kReopenAfter * 2);
    return;
  }
  failing_since_.reset();
  deleted_ = lookup->state == Lookup::State::kDeleted;
  if (deleted_) return;
  if (lookup->state == Lookup::State::kMissing || lookup->record.version < record_.version) {
    next_request_ = now + kReopenAfter * 5;
    return set_fault("etcd has lost this workload's record or holds an old one: run `ccr recover`");
  }
  set_fault("");
  read_at_ = asked_at;
  floor_ = lookup->floor;
  if (lookup->revision != revision_ || lookup->record.version != record_.version) unsettled_ = false;
  revision_ = lookup->revision;
  if (lookup->record.version == record_.version) return;
  record_ = lookup->record;
  environment_.remember(record_);
}

void RecordKeeper::set_fault(const std::string& fault) {
  if (!fault.empty() && fault_.empty()) environment_.note(fault);
  fault_ = fault;
}

Time RecordKeeper::tick(Time now) {
  if (asked_at_) return Time::max();
  if (now < next_request_) return next_request_;
  if (unsettled_ && can_propose(now)) {
    propose(record_, now);  // changes nothing but the revision, after which the earlier swap cannot apply
  } else if (wanted_ || now >= next_poll_ || !fault_.empty()) {
    wanted_ = false;
    asked_at_ = now;
    environment_.lookup();
  }
  return asked_at_ ? Time::max() : next_poll_;
}

Record taken_over(Record record, Member successor) {
  std::erase_if(record.replicas, [&](const Member& replica) { return replica.id == successor.id; });
  successor.role = Role::kPrimary;
  record.primary = std::move(successor);
  record.term += 1;
  record.settled = false;
  record.halted.clear();
  record.distrusted = 0;
  return record;
}

}  // namespace ccr::protocol
