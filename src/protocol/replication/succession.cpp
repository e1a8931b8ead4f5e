#include "protocol/replication/succession.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kHeirLostAfter = 2s;  // well before it would discard itself

}  // namespace

Succession::~Succession() {
  for (const Heir& heir : heirs_) context_.network.disconnect(heir.member.id);
}

void Succession::add_heir(const Member& heir, Time now) {
  heirs_.push_back({heir, now});
  context_.network.connect(heir);
  next_heartbeat_ = now;
}

void Succession::thaw() {
  CCR_CHECK(!has_appended_ && !spec_);
  frozen_ = false;
  follows_ = log_.has_value();
}

void Succession::begin_log(const Position& start, Time now) {
  log_.emplace(start);
  for (Heir& heir : heirs_) heir.follower.emplace(context_.network, heir.member, start.index, now);
}

void Succession::follow(const Log& log) {
  if (!follows_ || !failure_.empty()) return;
  if (log.base().index > last().index)
    return give_up("the primary has dropped entries that the new copies lack");
  if (log.last().index < last().index || log.position(last().index) != last())
    return give_up("its guest crashed meanwhile");
  while (last().index < log.last().index) log_->append(log.entry(last().index + 1));
}

void Succession::stop_following(const Log& log) {
  follow(log);
  follows_ = false;
}

void Succession::append(ByteView pages, ByteView streams) {
  CCR_CHECK(!follows_);
  has_appended_ = true;
  log_->append(Entry::after(last(), term_, true, pages, streams));
}

void Succession::commit(Spec spec, const Member& primary) {
  CCR_CHECK(frozen_);
  spec_ = std::move(spec);
  successor_ = primary.id;
}

void Succession::give_up(const std::string& reason) {
  if (failure_.empty()) failure_ = reason;
}

bool Succession::has_won() const {
  return std::ranges::any_of(heirs_,
                             [&](const Heir& heir) { return context_.record().names(heir.member.id); });
}

bool Succession::on_message(PeerId from, const Message& message, Time now) {
  const auto heir = std::ranges::find(heirs_, from, [](const Heir& one) { return one.member.id; });
  if (heir == heirs_.end()) return false;
  if (const auto* ack = std::get_if<Ack>(&message)) {
    heir->heard = now;
    heir->expects_swap = ack->stamp != 0;
    heir->member.boot = ack->boot;
    Ack timely = *ack;
    timely.stamp = stamp_of(now);  // its own only announces the swap
    if (heir->follower && ack->term == term_) heir->follower->on_message(timely, *log_, now);
  }
  if (const auto* opened = std::get_if<Opened>(&message); opened != nullptr && heir->follower)
    heir->follower->on_message(*opened, *log_, now);
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    if (refusal->cause == Refusal::Cause::kNewerTerm) {
      context_.keeper.refresh();
    } else {
      give_up(fmt::format("the new copy on {} failed: {}", heir->member.host, refusal->reason));
    }
  }
  return true;
}

Time Succession::tick(Time now, bool is_disputed) {
  const Record& record = context_.record();
  if (!context_.keeper.unsettled()) proposed_ = false;
  if (record.term != term_) give_up("the workload failed over or restarted meanwhile");
  if (record.successions_barred > barred_) give_up("its command has given it up");
  if ((is_disputed || record.dispute.open) && !keeps_primary_)
    give_up("`ccr verify` has found that its copies differ");
  if (!context_.keeper.fault().empty()) give_up(context_.keeper.fault());
  for (const Heir& heir : heirs_) {
    if (now - heir.heard >= kHeirLostAfter)
      give_up(fmt::format("the new copy on {} stopped answering", heir.member.host));
  }
  if (failure_.empty() && spec_ && !context_.keeper.unsettled()) propose(now);
  if (!failure_.empty() && !is_undecided()) return Time::max();
  // Not before they hold all, since an entry that came later would take the announcement back.
  if (spec_ && holds_all() && !std::exchange(announces_, true)) next_heartbeat_ = now;
  // The version has them watch etcd from before the swap, in case this host dies with it. The stamp
  // comes back once they do.
  const Heartbeat heartbeat{.term = term_,
                            .stamp = announces_ ? stamp_of(now) : 0,
                            .released = log_ ? last().index : 0,
                            .record_version = record.version + (announces_ ? 1 : 0)};
  const Time entries_due = send_entries(heartbeat, now);
  if (now < next_heartbeat_) return std::min(next_heartbeat_, entries_due);
  for (const Heir& heir : heirs_) context_.network.send(heir.member.id, Lane::kControl, heartbeat);
  next_heartbeat_ = now + kHeartbeatInterval;
  return std::min(next_heartbeat_, entries_due);
}

// An heir applies them at once: it is of use only if it gets them all.
Time Succession::send_entries(const Heartbeat& heartbeat, Time now) {
  if (!log_) return Time::max();
  const Duration patience = follows_ && is_far_behind() ? kDropReplicaAfter : kDropRecruitAfter;
  Time due = Time::max();
  Index held = last().index;
  for (Heir& heir : heirs_) {
    if (!heir.follower) continue;
    heir.follower->send_entries(*log_, heartbeat, 0, now);
    held = std::min(held, heir.follower->held());
    if (const Time credited = heir.follower->allowance().due(); credited > now) due = std::min(due, credited);
    if (const std::optional<Failure> failure = heir.follower->failure(now, patience))
      give_up(fmt::format("the new copy on {} failed: {}", heir.member.host, failure->reason));
  }
  log_->drop_through(held);
  return due;
}

// A witness that has restarted must first show that it still holds all that it did (W1).
bool Succession::holds_all() const {
  return std::ranges::all_of(heirs_, [&](const Heir& heir) {
    return !heir.follower || (heir.follower->held() == last().index &&
                              (heir.member.boot == 0 || heir.member.boot == heir.follower->member().boot));
  });
}

void Succession::propose(Time now) {
  const auto answers = [&](const Heir& heir) { return heir.expects_swap && now - heir.heard < kLease; };
  if (!context_.keeper.can_propose(now) || !std::ranges::all_of(heirs_, answers) || !holds_all()) return;
  Record record = context_.record();
  record.replicas.clear();
  for (const Heir& heir : heirs_) record.replicas.push_back(heir.member);
  const Member successor = *std::ranges::find(record.replicas, successor_, &Member::id);
  record = taken_over(std::move(record), successor);
  record.spec = *spec_;
  record.settled = true;
  ++record.successions;
  record.lagging.clear();
  record.dispute = {};
  record.crash.in_timer = false;  // the new program gets its own two tries
  record.crash.suspended = false;
  proposed_ = true;
  context_.keeper.propose(std::move(record), now);
}

}  // namespace ccr::protocol
