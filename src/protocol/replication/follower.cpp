#include "protocol/replication/follower.h"

namespace ccr::protocol {
namespace {

constexpr Duration kReplaceUnpluggedAfter = 2s;

constexpr Duration kShortFor = 1s;  // a link, after its credit has held an entry back
constexpr Duration kLongestBurst = 500ms;
constexpr Duration kLongestTimePerByte = 16us;  // half a megabit a second
// None can renew the lease until the queue has drained, and each puts that off.
constexpr Duration kJammedHeartbeatInterval = 3 * kHeartbeatInterval;

}  // namespace

Follower::Follower(Network& network, Member member, Index held, Time now)
    : network_(&network), member_(std::move(member)), held_(held), heard_(now), progressed_(now) {
  network.connect(member_);
}

void Follower::on_message(const Message& message, const Log& log, Time now) {
  is_suspect_ = false;
  std::visit(Overloaded{
                 [&](const Ack& ack) { on_ack(ack, log, now); },
                 [&](const Opened& opened) { on_opened(opened, log, now); },
                 [&](const Refusal& refusal) { on_refusal(refusal, now); },
                 [](const auto&) {},
             },
             message);
}

void Follower::on_ack(const Ack& ack, const Log& log, Time now) {
  heard_ = now;
  gone_ = false;
  if (readiness_ != Readiness::kNoAddress) could_serve_at_ = now;
  readiness_ = ack.readiness;
  paths_.on_readiness(readiness_);
  wanted_ = ack.wanted;
  is_writing_ = ack.writing;
  if (is_named())  // a fill may stall it
    slowness_.on_report(std::chrono::milliseconds(ack.stalled_ms), hardly_runs(now), now);
  takes_entries_ = ack.credit.window_bytes > 1;  // and not just a trickle
  const bool starved = ack.reconciled && !ack.writing && ack.credit.window_bytes > 0;
  const bool was_starved = std::exchange(starved_, starved);
  if (was_starved && held_ < undelivered_) lateness.cancel();  // that wait was the link's
  if (starved) lateness.end(now);
  if (was_starved && !starved && gauge_.is_full(now)) fed_ = now;
  const Time sent = std::min(now, time_of(ack.stamp));
  gauge_.on_ack(sent, now);
  // A heartbeat that stood behind an entry is answered just while that entry is being written.
  arrears_.advance((starved || was_starved) && waits_for_link(log, now), now);
  if (!ack.reconciled && reconciled_) next_ = 0;  // it has restarted, which an idle link would never show
  if (!ack.reconciled || ack.stored > log.last().index) return;
  if (ack.boot != member_.boot && ack.stored < held_)
    return void(next_ = 0);  // an Open shows if it went back
  member_.boot = ack.boot;
  reconciled_ = true;
  logged_ = std::max(logged_, ack.logged);
  dropped_ = std::max(dropped_, ack.dropped);
  has_failed_stopgap_ = ack.stopgap_failed;
  if (lease_from_ != Time() && now - std::max(lease_from_, rested_) >= kDeafAfter) returned_ = now;
  allowance_.on_credit(ack.credit);
  lease_from_ = std::max(lease_from_, sent);
  if (within_lease(now)) is_on_trial_ = false;
  answers_late_ = is_on_trial_ && ack.stamp != 0;
  if (ack.stored <= held_) return;
  const uint64_t bytes = log.bytes_between(held_, ack.stored);
  allowance_.on_acknowledged(bytes, now);
  gauge_.on_stored(bytes);
  lag.on_stored(bytes);
  if (awaited()) lateness.on_stored(now);
  if (!gauge_.has_queue(now)) arrears_.on_stored(bytes);  // at any rate, that is close to a strain
  held_ = ack.stored;
  progressed_ = now;
}

uint64_t Follower::in_flight_bytes(const Log& log) const {
  return next_ > held_ ? log.bytes_between(held_, next_ - 1) : 0;
}

// The round trip of a few bytes says nothing about its rate, and the replica judges its credit itself.
bool Follower::waits_for_link(const Log& log, Time now) const {
  const bool window_binds =
      allowance_.limit() == pacing::Allowance::Limit::kWindow || now - window_shut_ < kLease;
  return in_flight_bytes(log) >= (window_binds ? kLeastWindowBytes : pacing::kMinWindowBytes);
}

bool Follower::has_short_link(Time now) const {
  return gauge_.is_full(now) || has_slow_link() || now - lacked_credit_ < kShortFor;
}

bool Follower::link_stays_short(Time now) const {
  const bool is_burst = lacked_credit_ - lacked_credit_since_ < kLongestBurst;
  return is_burst ? gauge_.is_full(now) || has_slow_link() : has_short_link(now);
}

void Follower::put_on_trial(bool fell_silent) {
  is_suspect_ = fell_silent;
  is_on_trial_ = true;
}

void Follower::give_up(std::string reason) {
  broken_ = std::move(reason);
  may_reopen_ = false;
}

// A witness starts again from its files, and may be the only replica that there is room for.
void Follower::on_refusal(const Refusal& refusal, Time now) {
  if (!broken_) {
    may_reopen_ = member_.role == Role::kWitness && is_named();
    next_open_ = now + kReopenAfter;
  }
  broken_ = refusal.reason;
  has_lost_copy_ = refusal.damage == Refusal::Damage::kLost;
  if (may_reopen_) next_ = 0;
}

void Follower::on_opened(const Opened& opened, const Log& log, Time now) {
  if (std::exchange(may_reopen_, false)) {
    broken_.reset();
    heard_ = progressed_ = now;
  }
  // An answer to an earlier Open may be out of date. Then entries are sent twice, which is harmless.
  if (next_ == 0 && opened.last <= log.last().index) next_ = std::max(opened.last, held_) + 1;
}

void Follower::on_pulse(const Pulse& pulse, Time now) {
  if (pulse.kind >= Pulse::Kind::kHostRuns) return lateness.on_host_runs(time_of(pulse.stamp));
  pulsed_ = now;
  const bool is_reminder = pulse.stamp == 0;
  if (is_reminder && starved_ && next_ > held_ && now >= gauge_.expected()) undelivered_ = next_ - 1;
  if (starved_ && !waits_for_delivery()) lateness.end(now);
  if (!gauge_.on_pulse(pulse)) return;
  heard_ = now;
}

void Follower::on_link_lost(Lane lane, Loss loss) {
  if (lane == Lane::kData) next_ = 0;
  if (loss == Loss::kGone) gone_ = true;
}

void Follower::forgive(Duration stall) {
  heard_ += stall;
  progressed_ += stall;
  own_stall_ = heard_;
  slowness_.on_own_stall(stall);
}

void Follower::on_rejoined(Time now) {
  lag.end(now);
  slowness_.on_rejoined(now);
}

void Follower::rest_until(Time time) {
  heard_ = progressed_ = rested_ = time;
  gauge_.rest_until(time);
}

void Follower::send_entries(const Log& log, const Heartbeat& heartbeat, Index digest_at, Time now) {
  const Index last = log.last().index;
  if (held_ == last) progressed_ = now;
  if (broken_ && !may_reopen_) return;
  // Behind a queue, an answer to each Open would have the same entries sent again, and so keep it full.
  const bool queued = gauge_.is_full(now);
  const bool overdue =
      !queued && next_ > held_ + 1 && now - progressed_ >= kReopenAfter && now >= next_open_ + kReopenAfter;
  if (overdue || next_ <= log.base().index) next_ = 0;
  if (next_ == 0) {
    const bool is_absent = is_lagging() && !broken_ && is_silent(now, kDropReplicaAfter);
    if (now < next_open_ || is_absent) return;
    next_open_ = now + (queued || broken_ ? 2 * kReopenAfter : kRetryInterval);
    return network_->send(member_.id, Lane::kData, Open{heartbeat.term, log.history(), held_});
  }
  const uint64_t window = gauge_.window_bytes(awaited() && is_lease_overdue(now), now);
  for (; next_ <= last; ++next_) {
    if (!allowance_.spend(log.bytes_between(next_ - 1, next_), in_flight_bytes(log), now, window)) {
      if (allowance_.limit() == pacing::Allowance::Limit::kWindow) window_shut_ = now;
      if (allowance_.limit() == pacing::Allowance::Limit::kRate &&
          now - std::exchange(lacked_credit_, now) >= kLongestBurst)
        lacked_credit_since_ = now;
      return;
    }
    Result<Entry> entry = log.entry(next_).read_back();
    if (!entry) return give_up("the primary lacks an entry for it: " + entry.error().message);
    if (entry->body.empty()) return give_up("the witness has not kept an entry for it");
    Append append{heartbeat, allowance_.hungry(now), next_ == digest_at, std::move(*entry)};
    if (append.doubled() > heartbeat.doubled) append.heartbeat.released = heartbeat.doubled;
    network_->send(member_.id, Lane::kData, std::move(append));
    gauge_.on_sent(now);
  }
  allowance_.on_drained();
}

uint64_t Follower::unsent_bytes(const Log& log) const {
  return log.bytes_between(next_ == 0 ? held_ : next_ - 1, log.last().index);
}

bool Follower::has_caught_up(const Log& log) const {
  const auto soon = static_cast<uint64_t>(allowance_.drain_rate() * to_seconds(kHeartbeatInterval));
  return next_ != 0 && unsent_bytes(log) <= std::clamp(soon, pacing::kMinWindowBytes / 2, 2 * kMaxEntryBody);
}

// One that is given up could still take over, for as long as it is in sync.
void Follower::send_heartbeat(const Heartbeat& heartbeat, Time now) {
  beaten_ = now;
  if (awaited() && gauge_.is_jammed() && is_lease_overdue(now) &&
      now - gauge_.sent() < kJammedHeartbeatInterval)
    return;
  if (!broken_ || awaited()) network_->send(member_.id, Lane::kControl, heartbeat);
  gauge_.on_sent(now);
}

// One that has just stepped aside may turn out to be behind a queue.
Time Follower::pulse_due() const {
  return (awaited() || lag.is_brief()) && !broken_ ? gauge_.pulse_due(next_ > held_ + 1) : Time::max();
}

// One asks a replica in doubt whether it is its link that is late. On a link that is known to be
// full, the others would only take the room of entries.
Time Follower::hurried_heartbeat_due() const {
  const Time asks = beaten_ < lateness.doubted_at() ? lateness.doubted_at() : Time::max();
  const bool can_save_lease = gauge_.sent() < lease_from_ + kLease && !gauge_.is_strained();
  return next_ > held_ + 1 && can_save_lease ? std::min(asks, gauge_.sent() + kHurriedHeartbeatInterval)
                                             : asks;
}

std::optional<Failure> Follower::failure(Time now, Duration patience) const {
  using enum Failure::Kind;
  if (broken_) return Failure{may_reopen_ && !has_lost_copy_ ? kLate : kLost, *broken_};
  if (gone_) return Failure{member_.role == Role::kWitness ? kLate : kLost, "its process is gone"};
  if (is_suspect_ || is_silent(now, patience)) return Failure{kLate, "it stopped answering"};
  if (answers_late_) return Failure{kLate, "its answers come too late"};
  // Entries that wait for a link are not late, so that a short one throttles the guest (L6).
  if (starved_ || gauge_.is_strained()) {
    const Duration longest = gauge_.is_strained() ? kDropStrainedAfter : kDropStarvedAfter;
    if (now - progressed_ >= std::max(patience, longest))
      return Failure{kLate, "no epoch gets through to it"};
  } else if (now - std::max(progressed_, fed_) >= patience) {
    return Failure{kLate, "it stopped storing epochs"};
  }
  return std::nullopt;
}

// Where each flow has a queue of its own, a slow link delays no pulse, and a large entry may take seconds.
bool Follower::gets_no_entry(const Log& log, Time now) const {
  if (!starved_ || is_down() || gauge_.is_strained() || is_silent(now, kDeafAfter)) return false;
  if (held_ >= log.last().index || held_ < log.base().index) return false;
  const auto bytes = static_cast<Duration::rep>(log.bytes_between(held_, held_ + 1));
  return now - progressed_ >= kDropStarvedAfter + bytes * kLongestTimePerByte;
}

// If this copy has stalled too, the two may share a machine, and no other replica would do better.
bool Follower::hardly_runs(Time now) const {
  return readiness_ == Readiness::kStalling && now - own_stall_ >= kStuckAfter;
}

// A cable may be out for a moment, and a new standby costs a resync.
bool Follower::has_lost_address() const {
  return readiness_ == Readiness::kNoAddress && heard_ - could_serve_at_ >= kReplaceUnpluggedAfter;
}

// With no successor, one that runs much of the time is better than none.
bool Follower::is_too_slow(Time now) const { return stays_slow() && (has_successor || hardly_runs(now)); }

Time Follower::lease_end() const { return lease_from_ + kLease; }

bool Follower::within_lease(Time now) const { return reconciled_ && !broken_ && !gone_ && now < lease_end(); }

bool Follower::answers(Time now) const {
  return reconciled_ && !is_down() && now < (lease_from_ == Time() ? heard_ : lease_from_) + kLease;
}

}  // namespace ccr::protocol
