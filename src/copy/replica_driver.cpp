#include "copy/replica_driver.h"

#include <spdlog/spdlog.h>

#include "control/client.h"

namespace ccr::copy {
namespace {

// A backlogged copy still takes an entry this often, so that its primary can tell slow from stuck.
constexpr Duration kTrickleInterval = 100ms;
constexpr Duration kAppealInterval = 1s;

}  // namespace

void ReplicaDriver::on_message(protocol::Lane /*lane*/, const protocol::Message& message, Time now) {
  const auto* append = std::get_if<protocol::Append>(&message);
  if (append == nullptr) return;
  entries_.on_work(now);
  if (append->digest) storage_.mark_digest(append->entry.position.index, now);
}

// The order is that of an entry's path: its acknowledgement goes out before anything is applied.
Time ReplicaDriver::step(Time now, Time earliest) {
  if (protocol::Replica* replica = node_->replica()) {
    prepare(*replica, now);
    tend_doubt(*replica, now);
    report_storage(*replica, now);
  }
  Time due = node_->tick(now, earliest);
  loop_.flush();
  if (protocol::Replica* replica = node_->replica(); replica != nullptr && replica->apply_released(now))
    due = now;
  return std::min(due, tidy(now));
}

void ReplicaDriver::report_storage(protocol::Replica& replica, Time now) {
  if (const Result<protocol::Ticket> stored = storage_.stored()) {
    replica.on_stored(*stored);
  } else {
    replica.on_store_failed(stored.error().message, damage_of(stored.error()));
  }
  const bool was_backlogged =
      std::exchange(backlogged_, storage_.backlogged() || replica.lag(now) > protocol::kMaxApplyLag);
  if (was_backlogged && !backlogged_) replica.on_more_credit();
}

protocol::Credit ReplicaDriver::restrict(protocol::Credit credit) {
  if (!backlogged_) return credit;
  if (storage_.lacks_room()) return {credit.bytes_per_second, 0};
  const Time now = Clock::now();
  if (now >= next_trickle_ + protocol::kHeartbeatInterval * 2) next_trickle_ = now + kTrickleInterval;
  return {credit.bytes_per_second, now >= next_trickle_ ? 1U : 0U};
}

void ReplicaDriver::tend_doubt(const protocol::Replica& replica, Time now) {
  image::Doubt* doubt = storage_.doubt();
  if (doubt == nullptr) return;
  const protocol::Record& record = node_->record();
  // A restore must learn that a witness is of no use to it.
  doubt->set_can_appeal(record.names(member_.id) &&
                        (member_.role != protocol::Role::kWitness || replica.is_following(now)));
  if (!doubt->is_open() || !doubt->can_appeal() || now < next_appeal_ || !storage_.stored()) return;
  next_appeal_ = Time::max();
  spdlog::warn("{}: the {}'s {}, so the copies are compared", spec_.name, name_of(member_.role),
               doubt->failure().message);
  in_background(
      [&services = services_, address = record.primary.address, workload = spec_.id, id = member_.id] {
        return control::Client(services.security, address, services.workers.stop_token())
            .verify(workload, id);
      },
      [this, failed = doubt->failed()](const Result<control::Verification>& compared) {
        on_appeal_heard(compared ? judge_appeal(*compared, node_->self()) : Appeal::kUndecided, failed);
      });
}

void ReplicaDriver::on_appeal_heard(Appeal appeal, protocol::Index failed) {
  next_appeal_ = Clock::now() + kAppealInterval;
  if (node_->replica() == nullptr || storage_.doubt() == nullptr) return;
  // It may be the last of those that outvoted the primary.
  if (appeal == Appeal::kWon || std::ranges::count(node_->record().dispute.agreeing, member_.id) > 0) {
    storage_.clear_of_doubt(failed);
  } else if (appeal == Appeal::kLost) {
    storage_.condemn(storage_.doubt()->failure());
  }
}

}  // namespace ccr::copy
