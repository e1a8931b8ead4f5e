// How a replica replaces a primary that has failed (R4), or its own guest that has crashed (R10).
#include "protocol/node.h"

namespace ccr::protocol {
namespace {

constexpr size_t kMaxAvoidedHosts = 8;

}  // namespace

void Node::on_placed(const Result<Member>& member, Time now) {
  notice_stall(now);
  if (repair_) repair_->placed = member;
  if (primary_ && !primary_->stopping()) primary_->replicas().take_answers(now);
  if (!std::exchange(placing_, false)) return;
  if (!member || restored_on_.size() >= kMaxAvoidedHosts) restored_on_.clear();
  if (member) restored_on_.push_back(member->host);
  next_restore_ = now + (member ? kRestoreAfter : kTakeOverAfter);
}

void Node::on_company(bool found, Time now) {
  seeking_company_ = false;
  next_company_search_ = now + kReopenAfter;
  if (found) company_found_ = now;
}

void Node::on_fetched(Result<Holding> holding, Time now) {
  if (!restore_ || !restore_->failure().empty() || record().term != restore_->term()) return;
  if (!holding) return discard("the restore failed: " + holding.error().message);
  if (!restore_->is_as_promised(holding->log.last()))
    return discard("the restore failed: its witness went back meanwhile");
  const Member source = restore_->source();
  takeover_cause_ = "restored from witness " + source.host;
  holding->doubled = restore_->doubled();
  become_primary({.holding = std::move(*holding),
                  .lease_free = now + kLeaseOutwait,
                  .restored_from = source.id,
                  .may_have_gone_back = restore_->have_all_restarted()},
                 now);
}

void Node::on_guest_stopped(bool intact, Time now) {
  CCR_CHECK(primary_ && primary_->stopping());
  parting_ = primary_->parting();
  const bool next_may_publish = primary_->datagrams().has_had_any() && !record().spec.publications.empty();
  has_served_nobody_ &= !primary_->has_served() && !next_may_publish;
  if (parting_) parting_->dispute = primary_->dispute().note();
  self_.role = Role::kStandby;
  std::optional<Holding> holding = primary_->take_holding();
  // A restore that was refused has nothing that its witness lacks, and its term would make it look the
  // latest.
  const bool was_refused = parting_ && parting_->distrusted != 0;
  if (!intact || was_refused || primary_->has_lost_dispute() || holding->log.last().ends_epoch == 0)
    holding.reset();
  become_replica(std::move(holding), led_term_, now - kLeaseOutwait, now);
  if (!parting_ || !parting_->halted.empty() || !replica_->is_complete()) end_repair();
  keeper_.refresh();
}

// Records why this copy stopped as the primary. If it still can, it starts again under the next term (R10).
void Node::part(Time now) {
  if (record().crash == parting_->crash && record().halted == parting_->halted) return parting_.reset();
  if (!keeper_.can_propose(now)) return;
  const bool restarts = replica_->is_complete() && parting_->halted.empty();
  Record next = restarts ? taken_over(record(), self_) : record();
  next.settled = record().settled;  // the primary and its replicas are the same
  next.crash = parting_->crash;
  next.halted = parting_->halted;
  next.floor = std::max(next.floor, parting_->floor);
  next.dispute = parting_->dispute;
  next.distrusted = parting_->distrusted;
  next.replies_lost = parting_->replies_lost;
  takeover_cause_ = next.crash.reason;
  keeper_.propose(std::move(next), now);
}

// R4. Only a copy that is in sync comes here: a laggard proves nothing (L5).
void Node::take_over(Time now) {
  if (relocation_.stands_aside()) return;
  const Record& current = record();
  const bool halted = !current.halted.empty() && (current.distrusted == 0 || self_.role == Role::kWitness);
  if (halted || !replica_->is_complete() || current.term < replica_->term()) return;
  std::string verdict = suspicion_->verdict(now);
  if (verdict.empty()) return;
  would_take_over_ = true;
  if (std::optional<Member> missing = suspicion_->precedence().missing_witness(now))
    return awaited_witnesses_.push_back(std::move(*missing));
  if (!keeper_.can_propose(now)) return;
  // A host that has gone deaf can still swap, but would never learn that it had won. A read from the
  // first moments of the silence may be from before the fault.
  const Time suspected = suspicion_->heard() + (current.primary.id == 0 ? 0ms : suspicion_->ask_after());
  if (suspicion_->hears_nothing() && !keeper_.read_since(suspected)) return keeper_.refresh();
  if (self_.role == Role::kWitness) return invite_restore(now);
  if (lacks_company(now) || takeover_->awaits_witness(now)) return;
  takeover_cause_ = std::move(verdict);
  takeover_->propose(suspicion_->is_gone(), now);
}

// A witness cannot run a guest, so it finds a host that will restore from it.
void Node::invite_restore(Time now) {
  if (placing_ || now < next_restore_ || suspicion_->precedence().gives_way(now)) return;
  // A restore deposes a primary that may be well, so first see that this disk, etcd and a quorum work.
  const Time attempt = std::max(next_restore_, suspicion_->heard());
  if (std::exchange(disk_tested_for_, attempt) != attempt) replica_->test_storage();
  if (!replica_->is_synced()) return;
  if (!keeper_.was_latest_since(attempt)) return keeper_.refresh();
  if (lacks_company(now)) return;
  if (const Member* standby = relay_ ? nullptr : Relay::successor(context_, *replica_))
    relay_ = std::make_unique<Relay>(context_, *replica_, *standby, now);
  if (relay_ && !relay_->is_over()) return;
  placing_ = true;
  // The hosts that took the last restores may be why another is needed, so all others get a try first.
  // So may that of a primary which has given way.
  const bool has_given_way =
      suspicion_->is_stuck() && std::exchange(avoided_in_, record().term) != record().term;
  if (has_given_way) restored_on_.push_back(record().primary.host);
  // Gateways are known to reach this host, and perhaps no other.
  const bool stays_here =
      has_given_way && replica_->is_wanted(now) && record().replica(Role::kStandby) == nullptr;
  context_.environment.place({Role::kPrimary, restored_on_, stays_here ? self_.host : ""});
}

// A copy that reaches no other host could release nothing, and would depose a primary that may.
bool Node::lacks_company(Time now) {
  if (!suspicion_->hears_nothing() || record().primary.id == 0) return false;
  if (suspicion_->hears_witness() || now - company_found_ < kReopenAfter) return false;
  if (now >= next_company_search_ && !std::exchange(seeking_company_, true))
    context_.environment.seek_company();
  return true;
}

}  // namespace ccr::protocol
