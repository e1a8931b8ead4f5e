#include "protocol/replication/replica.h"

#include "protocol/record/outdone.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kOutputPerTurn = 2 * kMiB;  // a millisecond or two
constexpr uint64_t kOutputCheckedAtTakeover = 4 * kMiB;

// A slow link must hide no other lack, because it alone leaves the workload in sync.
Readiness graver_of(Readiness own, Readiness reach) {
  if (reach == Readiness::kStalling) return reach;
  if (own == Readiness::kHasStalled || own == Readiness::kDiskFull) return own;
  const bool is_thin = reach == Readiness::kThinToWitness || reach == Readiness::kThinFromWitness;
  if (is_thin && own != Readiness::kReady) return own;
  return own == Readiness::kNoGuest || reach == Readiness::kReady ? own : reach;
}

}  // namespace

Replica::Replica(const Context& context, std::optional<Holding> holding, Term term, Time answered)
    : context_(context),
      holding_(std::move(holding)),
      filled_(holding_.has_value()),
      term_(term),
      answered_(answered) {
  if (holding_) stored_ = holding_->log.last().index;
  lease_free_ = answered_ + kLeaseOutwait;  // a restarted witness may have answered an earlier term just now
}

void Replica::on_seeded(Checkpoint start) {
  if (holding_) return;
  stored_ = start.position.index;
  if (context_.self.role == Role::kWitness) start.streams = {};  // they are on its disk
  holding_ = Holding{Log(start.position), std::move(start.streams), start.position.index};
}

// A recruit has dropped entries before it heard that they were doubled, and its primary may be dead by now.
void Replica::on_record() {
  const Record& record = context_.record();
  if (holding_ && record.has_replica(context_.self.id) && record.witnesses().size() > 1)
    note_doubled(record.floor.index);
}

void Replica::note_doubled(Index index) {
  if (holding_->doubled == 0 && !may_believe_doubled(context_.record())) return;
  holding_->doubled = std::max(holding_->doubled, std::min(index, holding_->log.last().index));
}

void Replica::on_stored(Ticket ticket) {
  durable_ = std::max(durable_, ticket);
  for (; !writes_.empty() && writes_.front().ticket <= durable_; writes_.pop_front()) {
    stored_ = writes_.front().index;
    owes_data_ack_ = true;
  }
}

void Replica::on_store_failed(const std::string& reason, Refusal::Damage damage) {
  if (is_broken()) return;
  broken_ = describe(damage, reason);
  damage_ = damage;
  context_.environment.note(fmt::format("this {} has failed: {}", name_of(context_.self.role), broken_));
  refuse(Lane::kControl, Refusal::Cause::kUnusable, broken_, damage_);
}

void Replica::refuse(Lane lane, Refusal::Cause cause, const std::string& reason, Refusal::Damage damage) {
  context_.network.send(primary_, lane, Refusal{term_, cause, reason, damage});
}

void Replica::on_stall(Duration stall) {
  stalled_ += stall;
  stopgap_.forgive(stall);
}

void Replica::on_stopgap_written(Term term, const Result<>& outcome, Time now) {
  stopgap_.on_written(term, outcome, now);
  owes_data_ack_ |= reconciled_;
}

void Replica::accept_term(Term term) {
  CCR_CHECK(term >= term_);  // R1
  note_released();
  term_ = term;
  reconciled_ = keeps_stopgap_ = false;
  stamp_ = 0;
  stopgap_ = Stopgap(context_.environment, term);
  if (!is_broken()) barrier_ = context_.environment.store_term(term);
}

bool Replica::admit(PeerId from, Lane lane, Term term, Time now) {
  if (const Term highest = std::max(term_, context_.record().term); term < highest) {
    context_.network.send(from, lane, Refusal{highest, Refusal::Cause::kNewerTerm, {}});
    return false;
  }
  if (filled_ && term >= std::max(term_, context_.record().term) + kForcedMargin) {
    context_.keeper.refresh();  // only the forced record tells whether it went on from this copy
    return false;
  }
  if (term > term_) {
    accept_term(term);
    lease_free_ = std::min(answered_, now) + kLeaseOutwait;
  }
  primary_ = from;
  reminders_.on_heard(now);
  if (is_broken()) refuse(lane, Refusal::Cause::kUnusable, broken_, damage_);
  return !is_broken();
}

void Replica::on_heartbeat(Lane lane, const Heartbeat& heartbeat) {
  stamp_ = std::max(stamp_, heartbeat.stamp);
  announced_version_ = heartbeat.record_version;
  owes_control_ack_ |= lane == Lane::kControl;
  if (lane == Lane::kControl) keeps_stopgap_ = heartbeat.wants_stopgap;
  if (!reconciled_) return;
  heard_released_ = std::max(heard_released_.value_or(0), heartbeat.released);
  if (lane != Lane::kControl) return;
  first_retained_ = heartbeat.first_retained;
  note_doubled(heartbeat.doubled);
}

void Replica::note_released() {
  const std::optional<Index> index = std::exchange(heard_released_, std::nullopt);
  if (!index) return;
  const Log& log = holding_->log;
  // A long epoch has no end yet, and looking for one at each of its entries would take quadratic time.
  const bool is_in_next_epoch =
      log.last().ends_epoch == 0 && log.last().epoch == log.position(released()).epoch;
  if (*index < log.last().index || !is_in_next_epoch)
    released_ = std::max(released_, log.last_epoch_end(*index));
}

bool Replica::apply_released(Time now) {
  if (!holding_) return false;
  note_released();
  apply_through(released(), kOutputPerTurn);
  const bool has_more = holding_->applied < released_ && !is_broken();
  applying_since_ = has_more ? std::optional(applying_since_.value_or(now)) : std::nullopt;
  return has_more;
}

std::optional<Index> Replica::common_index(const History& history) const {
  const Log& log = holding_->log;
  for (Index index = std::min(log.last().index, history.last); index >= released(); --index) {
    if (history.term_at(index) == log.position(index).term) return index;
    if (index == 0) break;
  }
  return std::nullopt;
}

void Replica::on_open(const Open& open) {
  if (!holding_) return;
  note_released();
  const Log& log = holding_->log;
  const Index base = open.history.runs.front().first;
  const bool extends = reconciled_ || log.last().term == term_;
  const std::optional<Index> common = extends ? log.last().index : common_index(open.history);
  if (!common && released() >= base) return refuse(Lane::kData, Refusal::Cause::kAhead, {});
  if (!common || *common < std::max(base, open.acknowledged)) {
    constexpr Refusal::Damage kLost = Refusal::Damage::kLost;
    return refuse(Lane::kData, Refusal::Cause::kUnusable, describe(kLost, "it is too old"), kLost);
  }

  truncate_after(*common);
  reconciled_ = owes_data_ack_ = true;
  context_.network.send(primary_, Lane::kData, Opened{term_, *common});
}

void Replica::truncate_after(Index index) {
  if (index >= holding_->log.last().index) return;
  CCR_CHECK(index >= released());  // promise 1
  holding_->log.truncate_after(index);
  holding_->doubled = std::min(holding_->doubled, index);
  std::erase_if(writes_, [&](const Write& write) { return write.index > index; });
  stored_ = std::min(stored_, index);
  barrier_ = context_.environment.store_truncation(index);
}

// It drops entries only as the primary that wrote `goal` would have made it (R5).
Result<> Replica::extend(const std::vector<Entry>& entries, const Mark& goal, Index released_through) {
  Log& log = holding_->log;
  if (log.last().mark() >= goal) return {};  // another command has been quicker
  accept_term(std::max(term_, goal.term));
  for (const Entry& entry : entries) {
    const Index previous = entry.position.index - 1;
    if (previous >= released() && previous < log.last().index && log.position(previous + 1) == entry.position)
      continue;
    const bool fits =
        previous >= released() && previous <= log.last().index && entry.follows(log.position(previous));
    if (!fits) return fail("entry {} does not fit the copy's log", entry.position.index);
    truncate_after(previous);
    writes_.push_back({context_.environment.store_entry(entry), entry.position.index});
    log.append(entry.without_body());
  }
  if (entries.empty()) return {};
  // Beyond these entries its log may still be of another history.
  released_ =
      std::max(released_, log.last_epoch_end(std::min(released_through, entries.back().position.index)));
  apply_through(released(), UINT64_MAX);
  log.drop_through(holding_->applied);
  return {};
}

// A witness has each entry on its disk, and needs the body again only for a Relay.
Result<Entry> Replica::keep(const Entry& entry) const {
  if (context_.self.role != Role::kWitness) return holding_->keep(entry, context_.environment);
  const bool may_relay = has_remote_primary() && holding_->log.bytes() < kMaxLogBytes + kMaxEntryBody;
  return may_relay ? entry : entry.without_body();
}

// And one that lets replicas lag.
bool Replica::has_remote_primary() const {
  return context_.record().has_notaries() && context_.record().primary.host != context_.self.host;
}

void Replica::on_append(const Append& append, Time now) {
  if (has_remote_primary()) reminders_.on_entry(now);
  if (reconciled_ && append.entry.follows(holding_->log.last())) {
    const Entry& entry = append.entry;
    Result<Entry> kept = keep(entry);
    if (!kept) return step_aside("no room for a large epoch: " + kept.error().message);
    writes_.push_back({context_.environment.store_entry(entry), entry.position.index});
    holding_->log.append(std::move(*kept));
    on_stored(durable_);
  }
  on_heartbeat(Lane::kData, append.heartbeat);
  if (reconciled_) note_doubled(append.doubled());
}

void Replica::apply_through(Index index, uint64_t most_bytes) {
  Log& log = holding_->log;
  const uint64_t before = holding_->streams.progress();
  while (holding_->applied < index && !is_broken() && holding_->streams.progress() - before < most_bytes) {
    const Entry& kept = log.entry(++holding_->applied);
    const Entry bare = kept.without_body();
    const Entry& entry = context_.self.role == Role::kWitness ? bare : kept;
    const Result<> applied = holding_->streams.apply(entry, holding_->keep(context_.environment));
    if (!applied) return on_store_failed(applied.error().message);
    context_.environment.apply(entry);
  }
  if (!reconciled_) return;
  log.retire_through(holding_->applied);
  if (!holding_->trim(first_retained_, context_.environment)) holding_->trim(0, context_.environment);
}

Time Replica::tick(Readiness reach, Time now) {
  const Time due = std::min({acknowledge(reach, now), remind(now)});
  if (keeps_stopgap_ && is_following(now) && !is_broken()) stopgap_.tick(*holding_, now);
  return std::min(due, watch_for_swap(now));
}

// It is the echo of no pulse.
Time Replica::remind(Time now) {
  if (is_resting_) reminders_.stop();
  const Record& record = context_.record();
  if (reminders_.take(now) && reconciled_ && is_synced() && !is_broken() && term_ == record.term)
    context_.environment.send_pulse(record.primary, {Pulse::Kind::kEcho, term_});
  return reminders_.due();
}

// A Succession announces its swap ahead (R14), and any primary may die just after it has announced one.
Time Replica::watch_for_swap(Time now) {
  if (announced_version_ <= context_.record().version || now - answered_ >= kStuckAfter) return Time::max();
  if (now >= next_look_) {
    next_look_ = now + kRetryInterval;
    context_.keeper.refresh();
  }
  return next_look_;
}

Time Replica::acknowledge(Readiness reach, Time now) {
  // What it stored for a term that has ended meanwhile may be more than a Relay has passed on.
  if (durable_ < barrier_ || is_broken() || term_ < context_.record().term) return Time::max();
  if (!owes_data_ack_ && !owes_control_ack_) return Time::max();
  CCR_CHECK(!holding_ || stored_ <= holding_->log.last().index);  // R1
  CCR_CHECK(writes_.empty() || stored_ < writes_.front().index);
  const bool outwaits = now < lease_free_;
  answered_ = now;
  const bool shows_whole = !reconciled_ && is_complete();
  Environment& environment = context_.environment;
  const Ack ack{term_,
                stamp_,
                reconciled_,
                stored_,
                environment.credit(),
                graver_of(lag(now) > kFarBehindAfter ? Readiness::kBehind : environment.readiness(), reach),
                is_wanted(now),
                !writes_.empty(),
                context_.self.boot,
                shows_whole ? holding_->log.position(holding_->log.last_epoch_end(stored_)).mark() : Mark(),
                outwaits ? static_cast<uint64_t>((lease_free_ - now).count()) : 0,
                static_cast<uint64_t>(stalled_ / 1ms),
                holding_ ? stopgap_.reach(*holding_) : 0,
                stopgap_.has_failed(now),
                holding_ && (keeps_stopgap_ || shows_whole) ? holding_->log.base().index : 0};
  if (std::exchange(owes_data_ack_, false)) context_.network.send(primary_, Lane::kData, ack);
  if (std::exchange(owes_control_ack_, false)) context_.network.send(primary_, Lane::kControl, ack);
  return Time::max();
}

std::optional<Index> Replica::restore_point(Term term) const {
  if (!is_complete() || term != term_ || reconciled_ || !is_synced()) return std::nullopt;
  return holding_->log.last_epoch_end(stored_);
}

std::optional<Inheritance> Replica::bequeath() {
  note_released();
  apply_through(released(), UINT64_MAX);
  reconciled_ = false;  // so that the log is kept for the other replicas
  holding_->log.truncate_after(holding_->log.last_epoch_end(holding_->log.last().index));
  apply_through(holding_->log.last().index, UINT64_MAX);
  if (const Result<> sound = holding_->streams.check(kOutputCheckedAtTakeover); !sound)
    on_store_failed(sound.error().message);
  if (is_broken()) return std::nullopt;
  CCR_CHECK(filled_ && holding_->applied >= released_ &&
            holding_->applied == holding_->log.last().index);  // promise 2
  return Inheritance{.holding = std::move(*holding_), .lease_free = answered_ + kLeaseOutwait};
}

}  // namespace ccr::protocol
