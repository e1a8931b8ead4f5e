// What a Copy tells `ccr status`.
#include "copy/copy.h"

namespace ccr::copy {
namespace {

constexpr Duration kCrashIsNewsFor = 10min;

control::State state_of(protocol::Status::State state) {
  using State = protocol::Status::State;
  if (state == State::kHolding) return control::State::kHolding;
  return state == State::kProtected ? control::State::kProtected : control::State::kUnprotected;
}

}  // namespace

// Links come and go, so their bytes are added to the totals a few times a second.
void Copy::count_sent(Time now) {
  std::map<protocol::CopyId, uint64_t> counted;
  const auto count = [&](protocol::CopyId key, protocol::Role role, uint64_t total) {
    tenure_.sent_bytes[role] += total - std::min(total, tenure_.counted_bytes[key]);
    counted[key] = total;
  };
  for (const protocol::Follower& follower : primary()->replicas().followers()) {
    count(follower.member().id, follower.member().role, peers_.sent_bytes(follower.member().id));
  }
  if (resync_ && resync_->target().host != member_.host)
    count(0, resync_->target().role, resync_->sent_bytes());
  tenure_.counted_bytes = std::move(counted);
  tenure_.wire_rate.sample(tenure_.sent_bytes[protocol::Role::kStandby], now);
  tenure_.next_count = now + 100ms;
}

control::PrimaryReport Copy::report_primary(protocol::Primary& primary, Time now) {
  count_sent(now);
  const auto host_of = [&](protocol::Role role) {
    const protocol::Member* replica = node_->record().replica(role);
    return replica != nullptr ? replica->host : "";
  };
  const protocol::Status status = primary.status(now);
  control::PrimaryReport report{
      .state = state_of(status.state),
      .reason = status.reason,
      .in_sync = status.in_sync,
      .standby = host_of(protocol::Role::kStandby),
      .witness = host_of(protocol::Role::kWitness),
      .wire_bytes = tenure_.sent_bytes[protocol::Role::kStandby],
      .witness_bytes = tenure_.sent_bytes[protocol::Role::kWitness],
      .unprotected_us = whole_us(tenure_.states.unprotected()),
      .holding_us = whole_us(tenure_.states.holding()),
      .wire_bytes_per_second = tenure_.wire_rate.per_second(),
      .gateways = primary.gateways().count_heard(protocol::kGatewayAbsentAfter, now),
      .loop_stalls = stalls_.count(),
      .last_failover = tenure_.failover,
      .waits = tenure_.waits.report(now),
      .guest_busy_share = tenure_.load.busy_share(),
      .longest_callback_us = whole_us(tenure_.load.longest_callback(now))};
  if (address_ && !address_->problem().empty() && report.state > control::State::kHolding) {
    report.state = control::State::kHolding;
    report.reason = "its primary cannot serve its address: " + address_->problem();
  }
  if (node_->record().is_suspended()) {
    report.ended = !node_->record().handed_over.empty();
    report.state = control::State::kDown;
    report.reason = node_->record().why_suspended();
  }
  for (const protocol::Laggard& one : primary.replicas().laggards(now))
    report.lags.push_back({one.member.role, one.member.host, one.bytes, whole_us(one.age), one.reason});
  report.lag_count = primary.replicas().count_lags();
  if (resync_) report.resync = resync_->report(now);
  if (driver_) driver_->report(report, now);
  if (const protocol::Succession* succession = node_->succession()) {
    report.upgrade = succession->stage();
    if (succession->freezes_guest() && report.state > control::State::kHolding) {
      report.state = control::State::kHolding;
      report.reason = succession->stage();
      report.throttled.clear();
    }
  }
  return report;
}

void Copy::when_current(net::Task task) {
  if (primary() == nullptr || !primary()->presumed_status(Clock::now())) return task();
  primary()->lull().hurry_round();
  awaiting_round_.push_back(std::move(task));
}

std::weak_ptr<void> Copy::rest() {
  if (!rest_ && node_ && node_->rests()) rest_ = std::make_shared<bool>();
  return rest_;
}

void Copy::tend_rest(Time now) {
  if (!node_->rests()) rest_.reset();
  node_->put_off_polls(node_->rests() && lookups_.is_put_off(now));
  if (awaiting_round_.empty() || (primary() != nullptr && primary()->presumed_status(now))) return;
  for (const net::Task& task : std::exchange(awaiting_round_, {})) task();
}

Result<control::CopyReport> Copy::report() {
  if (!node_) return fail("the guest is starting");
  control::CopyReport report{
      .member = node_->self(), .record = node_->record(), .problem = node_->problem(), .spec = spec_};
  report.awaited = node_->awaited();
  report.crashed_lately = last_crash_ && Clock::now() - *last_crash_ < kCrashIsNewsFor;
  const auto describe = [&](const protocol::Log& log, const protocol::Streams& streams) {
    report.index = log.last().index;
    report.epoch = log.last().epoch;
    report.progress = streams.progress();
    const protocol::Position& whole = log.position(log.last_epoch_end(report.index));
    if (whole.ends_epoch != 0) report.whole = whole.mark();
  };
  if (protocol::Primary* leading = primary()) {
    describe(leading->log(), leading->streams());
    report.term = leading->term();
    report.complete = true;
    report.primary = report_primary(*leading, Clock::now());
  } else if (const protocol::Replica* replica = node_->replica()) {
    if (replica->holding()) describe(replica->holding()->log, replica->holding()->streams);
    report.term = replica->term();
    if (replica->is_complete() && disk_ != nullptr && report.index < disk_->store()->exact_from())
      report.complete_at = disk_->store()->exact_from();
    report.complete = replica->is_complete() && !report.complete_at;
    if (report.problem.empty()) report.problem = restore_obstacle_;
    if (const std::string delay = disk_ != nullptr ? disk_->describe_delay(Clock::now()) : ""; !delay.empty())
      report.problem += (report.problem.empty() ? "" : "; ") + delay;
  } else if (const protocol::Handback* handback = node_->handback()) {
    report.term = handback->summary().term();
    report.index = handback->summary().history.last;
    report.whole = {report.term, report.index};
    report.follows = handback->summary().history.runs.front().first;
  }
  return report;
}

}  // namespace ccr::copy
