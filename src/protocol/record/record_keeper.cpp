#include "protocol/record/record_keeper.h"

#include "protocol/record/legacy.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kSlowAnswer = 250ms;  // a failover waits for a read and a swap
constexpr int kMaxSlowAnswers = 3;       // an election delays fewer
constexpr Duration kLonelyLookupInterval = 1s;
constexpr size_t kMaxProposals = 8;

}  // namespace

RecordKeeper::RecordKeeper(Environment& environment, const Member& self, Record known, int64_t revision)
    : environment_(environment),
      self_(self),
      record_(std::move(known)),
      revision_(revision),
      panel_(environment),
      wanted_(revision == 0) {}

void RecordKeeper::on_heartbeat(const Heartbeat& heartbeat, Time now) {
  if (heartbeat.stuck || heartbeat.record_version != record_.version) return;
  informed_at_ = now;
}

// Its answer must tell of the notaries as they are now. A witness leaves etcd to the primary, which wakes it
// at any news. A standby must know how quickly etcd would answer a takeover.
void RecordKeeper::on_rest(Time now) {
  panel_.tick(record_, false, now);
  if (self_.role == Role::kWitness) next_poll_ = std::max(next_poll_, now + kLonelyLookupInterval);
}

void RecordKeeper::hear_of(const Record& record, Time now) {
  if (!record.has_notaries() || (latest().has_notaries() && rank_of(record) <= rank_of(latest()))) return;
  hearsay_ = record;
  heard_at_ = now;
  wanted_ = true;
}

// That notary has signed a takeover. If etcd has forgotten it, only a swap will finish it or outrank it.
void RecordKeeper::on_note_refused(Time now) { suspects_rival_ |= now - adopted_at_ >= kReopenAfter; }

bool RecordKeeper::wants_renewal() const { return suspects_rival_ || panel_.renewal(); }

bool RecordKeeper::is_cut_off(Time now) const {
  const auto is_long = [&](const std::optional<Time>& since) { return since && now - *since >= kStuckAfter; };
  return is_long(failing_since_) || is_long(panel_.lacks_quorum_since());
}

bool RecordKeeper::is_unopened() const {
  return !record_.has_notaries() && (record_.version != 0 || fault_ == kIsUnopened);
}

bool RecordKeeper::is_slow() const { return slow_answers_ >= kMaxSlowAnswers; }

std::vector<std::string> RecordKeeper::awaited() const {
  return panel_.lacks_quorum_since() ? panel_.gone() : unsigned_by_;
}

// After a failure it reads first: if etcd was restored meanwhile, the revision could match by chance. Without
// a quorum in reach, others would seal a swap whose maker could never learn of that.
bool RecordKeeper::may_send(Time now) const {
  if (asked_at_ || failing_since_ || now < next_request_ || revision_ == 0 || !fault_.empty() || deleted_)
    return false;
  return record_.has_notaries() && !panel_.lacks_quorum_since();
}

bool RecordKeeper::can_propose(Time now) const { return may_send(now) && proposals_.size() < kMaxProposals; }

void RecordKeeper::propose(Record record, Time now) {
  CCR_CHECK(can_propose(now));
  send(proposals_.emplace_back(descended_from(record_, std::move(record))), revision_, now);
}

void RecordKeeper::propose_with_floor(Record record, Mark floor, Time now) {
  record.floor = std::max(record.floor, floor);
  record.notaries = wants_renewal() ? panel_.renewal().value_or(record_.notaries) : record_.notaries;
  propose(std::move(record), now);
}

void RecordKeeper::send(const Record& record, int64_t revision, Time now) {
  asked_at_ = now;
  environment_.swap(record, revision);
}

void RecordKeeper::on_lookup(const Result<Lookup>& lookup, Time now) {
  const Time asked_at = *std::exchange(asked_at_, std::nullopt);
  next_poll_ = now + kLookupInterval;
  if (!lookup) return on_failure({}, asked_at, now);
  if (lookup->state == Lookup::State::kUnsealed) {
    // Its notaries may have sealed it, and it may have served, before they went away (N7).
    if (record_.version != 0 && generation_of(lookup->record) > generation_of(record_))
      set_fault("a forced recovery has replaced its record, and too few of the new notaries answer");
    return on_failure(lookup->awaited, asked_at, now);
  }
  failing_since_.reset();
  unsigned_by_.clear();
  deleted_ = lookup->state == Lookup::State::kDeleted;
  if (deleted_) return;
  informed_at_ = std::max(informed_at_, asked_at);
  slow_answers_ = now - asked_at > kSlowAnswer ? std::min(slow_answers_ + 1, kMaxSlowAnswers) : 0;
  // It may be the link that is slow, and reads without a pause would keep that full.
  if (slow_answers_ > 0) next_poll_ = is_slow() ? now + kLonelyLookupInterval : now;
  const bool may_predate_news = hearsay_ && asked_at <= heard_at_;
  if (const std::string fault = judge(*lookup); !fault.empty()) {
    next_request_ = now + kReopenAfter * 5;
    return set_fault(fault);
  }
  if (!fault_.empty()) next_request_ = now;
  set_fault("");
  read_at_ = asked_at;
  adopt(*lookup, now);
  // A proof ends with its secret, and only a swap gives a new one. Without it, force could not tell this
  // record from a forged rival once its holders are lost (N8).
  suspects_rival_ |= lookup->lacks_proof;
  if (!may_predate_news || rank_of(*hearsay_) <= rank_of(record_)) hearsay_.reset();
}

void RecordKeeper::on_failure(std::vector<std::string> awaited, Time asked_at, Time now) {
  unsigned_by_ = std::move(awaited);
  wanted_ = true;
  if (!failing_since_) failing_since_ = asked_at;
  const bool urgent = now - *failing_since_ < kLookupInterval;
  next_request_ = now + (urgent ? kRetryInterval : kReopenAfter * 2);
}

std::string RecordKeeper::judge(const Lookup& lookup) const {
  const Record& found = lookup.record;
  if (lookup.state == Lookup::State::kMissing) return std::string(kRecordIsLost);
  if (!found.has_notaries()) return std::string(record_.has_notaries() ? kRecordIsLost : kIsUnopened);
  if (are_forks(record_, found))
    return "etcd went back before the workload had notaries, and this copy may hold replies that it lacks";
  if (!record_.has_notaries()) return is_later(found, record_) ? "" : std::string(kRecordIsLost);
  return rank_of(found) >= rank_of(record_) ? "" : std::string(kRecordIsLost);
}

void RecordKeeper::adopt(const Lookup& lookup, Time now) {
  const bool is_news = rank_of(lookup.record) != rank_of(record_);
  if (is_news) proposals_.clear();
  revision_ = lookup.revision;
  floor_ = lookup.floor;
  is_latest_ = lookup.is_latest;
  if (!is_news) return;
  noted_ = std::max(generation_of(lookup.record) == generation_of(record_) ? noted_ : Mark(), lookup.noted);
  record_ = lookup.record;
  adopted_at_ = now;
  suspects_rival_ = false;
  panel_.on_record();
  environment_.remember(record_);
}

// Without word from its peers, only etcd tells this copy of a swap.
Time RecordKeeper::next_poll() const {
  return std::min(puts_off_polls_ ? Time::max() : next_poll_, informed_at_ + kLonelyLookupInterval);
}

void RecordKeeper::set_fault(const std::string& fault) {
  if (!fault.empty() && fault_.empty()) environment_.note(fault);
  fault_ = fault;
}

Time RecordKeeper::tick(Time now) {
  panel_.tick(record_, record_.primary.id == self_.id, now);
  if (asked_at_) return Time::max();
  if (now < next_request_) return next_request_;
  if (unsettled() && may_send(now)) {  // once a swap that changes nothing is sealed, the others cannot be
    send(descended_from(record_, record_), revision_, now);
  } else if (wanted_ || now >= next_poll() || !fault_.empty()) {
    wanted_ = false;
    asked_at_ = now;
    environment_.lookup();
  }
  return asked_at_ ? Time::max() : next_poll();
}

Record taken_over(Record record, Member successor) {
  const auto agreed = [&](const Member& one) {
    return std::ranges::count(record.dispute.agreeing, one.id) > 0;
  };
  const bool leaves_equal_copies = !record.replicas.empty() && std::ranges::all_of(record.replicas, agreed);
  if (leaves_equal_copies && successor.id != record.primary.id) record.dispute = {};
  for (std::vector<Member>* list : {&record.replicas, &record.lagging})
    std::erase_if(*list, [&](const Member& replica) { return replica.id == successor.id; });
  successor.role = Role::kPrimary;
  record.primary = std::move(successor);
  record.term += 1;
  record.settled = false;
  record.halted.clear();
  record.distrusted = 0;
  return record;
}

}  // namespace ccr::protocol
