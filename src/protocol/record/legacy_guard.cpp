#include "protocol/record/legacy_guard.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kAskAgainAfter = 500ms;

}  // namespace

void LegacyGuard::confirm(Time now) {
  in_touch_at_ = now;
  was_away_ = false;
}

// A primary that all replicas answer writes a record from a backup afresh. A bridge does not answer here, and
// goes when a standby is recorded.
void LegacyGuard::on_all_answered(Time now) {
  confirm(now);
  const Record& record = context_.record();
  if (!restored_revision_ || keeper_.asked_at_ || keeper_.unsettled() || keeper_.hearsay_) return;
  if (record.bridge && record.replica(Role::kStandby) == nullptr) return;
  keeper_.send(descended_from(record, record), *std::exchange(restored_revision_, std::nullopt), now);
}

// Heartbeats that waited in a socket come in one burst, so only a steady run of them says anything about now.
void LegacyGuard::on_heartbeat(Time now) {
  if (now - std::exchange(heartbeat_at_, now) >= kSteadyGap) heartbeats_since_ = now;
  if (now - heartbeats_since_ >= kSteadyGap) confirm(now);
}

bool LegacyGuard::is_in_doubt(Time now) const {
  const bool is_in_touch = in_touch_at_ && now - *in_touch_at_ <= kOutOfTouchAfter;
  return applies() && (!is_in_touch || was_away_ || has_restarted_ || is_floor_behind());
}

// Every member's host must be one. So none runs 0.4.0, even if etcd does not list it, and any copy that asks
// them about this record hears of the next.
bool LegacyGuard::lets_it_name_notaries() const {
  const Record& record = context_.record();
  const std::optional<std::vector<Notary>>& list = keeper_.panel().renewal();
  return list && proven_version_ == record.version &&
         std::ranges::all_of(record.members(), [&](const Member& one) {
           return std::ranges::count(*list, one.host, &Notary::host) > 0;
         });
}

// Whoever restores from this copy, of either release, learns from etcd's floor how far that must reach.
bool LegacyGuard::is_floor_behind() const {
  return noted_.generation == context_.record().generation && keeper_.floor() < noted_.progress;
}

void LegacyGuard::on_lookup(const Result<Lookup>& lookup, Time asked_at, Time now) {
  restored_revision_.reset();
  if (!lookup || lookup->state == Lookup::State::kUnsealed || !applies()) return;
  // A slow etcd keeps in touch a copy that asks again at once.
  const bool is_unbroken =
      answered_at_ && asked_at - *answered_at_ <= kSteadyGap && now - asked_at <= kOutOfTouchAfter;
  const bool has_gap = !in_touch_at_ || (now - *in_touch_at_ > kOutOfTouchAfter && !is_unbroken);
  // Unless a recovery has brought the record back, a restore has.
  const bool reappears = !keeper_.fault().empty() && lookup->state == Lookup::State::kFound &&
                         !lookup->record.is_objection() &&
                         lookup->record.version <= context_.record().version;
  // A swap that seems not to have applied may have, before etcd went back. No old replica would know.
  const bool missed_swap =
      keeper_.unsettled() && !keeper_.read_since(proposed_at_) && now - proposed_at_ > kOutOfTouchAfter;
  answered_at_ = now;
  in_touch_at_ = std::max(in_touch_at_.value_or(asked_at), asked_at);
  if (!has_gap && !reappears && !missed_swap) return;
  was_away_ |= has_gap || reappears;
  if (missed_swap) doubted_swap_ = proposed_at_;
  if (asked_about_) asked_about_ = 0;
  proven_version_.reset();
}

// Those that an unsettled swap names may have gone on from it. They may also have left no trace at all.
Record LegacyGuard::with_recruits() const {
  Record record = context_.record();
  for (const Record& proposal : keeper_.proposals()) {
    for (const Member& member : proposal.members()) {
      if (record.names(member.id) || member.id == context_.self.id) continue;
      record.replicas.push_back({member.id, Role::kStandby, member.host, member.address});
      record.ancestors.clear();
    }
  }
  return record;
}

void LegacyGuard::on_hosts_answered(const std::vector<HostAnswer>& answers, Time now) {
  const Record& record = context_.record();
  HostsVerdict verdict = weigh_answers(record, answers);
  if (verdict.awaited.empty()) verdict = weigh_answers(with_recruits(), answers);
  // Under a fault nobody goes on, so no objection is needed.
  if (verdict.later && (verdict.later->has_notaries() || keeper_.fault().empty()))
    keeper_.hear_of(*verdict.later, now);
  if (std::exchange(asked_about_, std::nullopt) != record.version) return;
  next_question_ = now + kAskAgainAfter;
  awaited_ = verdict.awaited;
  if (!verdict.is_last()) return;
  if (has_restarted_) noted_ = {.generation = record.generation, .progress = verdict.progress};
  has_restarted_ = was_away_ = false;
  doubted_swap_.reset();
  if (!record.bridge) proven_version_ = record.version;
}

// The record on this disk may be as old as the rest of it, so only etcd says who is to be asked.
Time LegacyGuard::tick(Time now) {
  const Record& record = context_.record();
  if (!applies() || !needs_proof() || !record.names(context_.self.id)) awaited_.clear();
  if (!applies()) return Time::max();
  const bool is_held = restored_revision_ ||
                       (keeper_.read_since(Time::min()) && !keeper_.is_failing() && keeper_.fault().empty());
  const bool wants_notaries =
      keeper_.panel().renewal() && !record.bridge && proven_version_ != record.version;
  if (is_held && (needs_proof() || wants_notaries) && !asked_about_ && now >= next_question_) {
    asked_about_ = record.version;
    context_.environment.ask_hosts(with_recruits());
  }
  if (is_held && is_floor_behind() && now >= next_raise_) {
    next_raise_ = now + kReopenAfter;
    context_.environment.raise_floor(noted_.generation, noted_.progress);
    keeper_.refresh();
  }
  return lets_it_swap(now) ? Time::max() : now + kReopenAfter;
}

}  // namespace ccr::protocol
