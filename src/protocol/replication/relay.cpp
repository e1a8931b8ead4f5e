#include "protocol/replication/relay.h"

#include <algorithm>

namespace ccr::protocol {

const Member* Relay::successor(const Context& context, const Replica& replica) {
  const Record& record = context.record();
  const auto own = std::ranges::find(record.replicas, context.self.id, &Member::id);
  const auto standby = std::ranges::find(record.lagging, Role::kStandby, &Member::role);
  const bool has_every_reply = own != record.replicas.end() && own->boot == context.self.boot;
  // Its log is then a part of this term's, so it can speak for that primary.
  const bool is_current = replica.is_reconciled() && replica.term() == record.term;
  if (!has_every_reply || !is_current || !record.halted.empty() || record.dispute.open) return nullptr;
  return standby == record.lagging.end() ? nullptr : &*standby;
}

Relay::Relay(const Context& context, const Replica& replica, const Member& standby, Time now)
    : context_(context),
      replica_(replica),
      log_(replica.holding()->log),
      term_(replica.term()),
      version_(context.record().version),
      needed_(log_.last().index),
      standby_(context.network, standby, 0, now),
      began_(now) {}

// The standby may have had more from the primary than this copy, and returns that primary's stamps.
bool Relay::on_message(PeerId from, const Message& message, Time now) {
  const bool may_be_truncated = replica_.term() != term_;  // the next tick gives up
  if (is_given_up_ || may_be_truncated || from != standby_.member().id) return false;
  Message answer = message;
  if (auto* ack = std::get_if<Ack>(&answer); ack != nullptr && ack->term == term_) {
    ack->stored = std::min(ack->stored, log_.last().index);
    ack->stamp = stamp_of(now);
  } else if (auto* opened = std::get_if<Opened>(&answer); opened != nullptr && opened->term == term_) {
    opened->last = std::min(opened->last, log_.last().index);
  } else if (!std::holds_alternative<Refusal>(answer)) {
    return false;
  }
  has_answered_ = true;
  standby_.on_message(answer, log_, now);
  return true;
}

void Relay::on_link_lost(PeerId peer, Lane lane, Loss loss) {
  if (peer == standby_.member().id) standby_.on_link_lost(lane, loss);
}

bool Relay::can_go_on(Time now) const {
  const Readiness readiness = standby_.readiness();
  const bool could_lead = readiness != Readiness::kNoEtcd && readiness != Readiness::kNoNotaries;
  const bool is_well =
      has_answered_ ? !standby_.failure(now, kDropReplicaAfter) : now - began_ < kTakeOverAfter;
  return could_lead && is_well && replica_.term() == term_ && context_.record().version == version_;
}

Time Relay::tick(bool primary_has_failed, Time now) {
  if (is_given_up_) return Time::max();
  const Member& standby = standby_.member();
  if (!primary_has_failed || !can_go_on(now)) {
    is_given_up_ = true;
    context_.network.disconnect(standby.id);
    return now;
  }
  const bool has_all = standby_.has_reconciled() && standby_.held() >= needed_;
  // The version has it watch etcd for the swap. With no stamp, it renews nobody's lease.
  const Heartbeat heartbeat{.term = term_,
                            .released = replica_.released(),
                            .record_version = version_ + (has_all ? 1 : 0),
                            .doubled = replica_.holding()->doubled};
  if (has_all && !context_.keeper.unsettled() && context_.keeper.can_propose(now)) {
    context_.environment.note(fmt::format("{} has caught up from this witness", describe(standby)));
    context_.keeper.propose(taken_over(context_.record(), standby), now);
    next_heartbeat_ = now;
  }
  standby_.send_entries(log_, heartbeat, 0, now);
  if (now >= next_heartbeat_) {
    next_heartbeat_ = now + kHurriedHeartbeatInterval;
    standby_.send_heartbeat(heartbeat, now);
  }
  return next_heartbeat_;
}

}  // namespace ccr::protocol
