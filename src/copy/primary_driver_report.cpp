// What a primary counts and watches for `ccr status`.
#include "copy/primary_driver.h"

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
void PrimaryDriver::count_sent(Time now) {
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

control::PrimaryReport PrimaryDriver::report_state(protocol::Primary& primary, Time now) {
  protocol::Status status = primary.status(now);
  control::PrimaryReport report{
      .state = state_of(status.state), .reason = std::move(status.reason), .in_sync = status.in_sync};
  if (address_ && !address_->problem().empty() && report.state > control::State::kHolding) {
    report.state = control::State::kHolding;
    report.reason = "its primary cannot serve its address: " + address_->problem();
  }
  if (const auto reason =
          address_ && report.state > control::State::kHolding ? address_->why_waiting() : std::nullopt) {
    report.state = control::State::kHolding;
    report.reason = *reason;
  }
  if (node_->record().is_suspended()) {
    report.ended = !node_->record().handed_over.empty();
    report.state = control::State::kDown;
    report.reason = node_->record().why_suspended();
  }
  if (driver_) driver_->lower_state(report, now);
  const protocol::Succession* succession = node_->succession();
  if (succession != nullptr && succession->freezes_guest() && report.state > control::State::kHolding) {
    report.state = control::State::kHolding;
    report.reason = succession->stage();
  }
  return report;
}

control::PrimaryReport PrimaryDriver::report(protocol::Primary& primary, Time now) {
  count_sent(now);
  const auto host_of = [&](protocol::Role role) {
    const protocol::Member* replica = node_->record().replica(role);
    return replica != nullptr ? replica->host : "";
  };
  control::PrimaryReport report = report_state(primary, now);
  report.standby = host_of(protocol::Role::kStandby);
  report.witness = host_of(protocol::Role::kWitness);
  report.wire_bytes = tenure_.sent_bytes[protocol::Role::kStandby];
  report.witness_bytes = tenure_.sent_bytes[protocol::Role::kWitness];
  report.unprotected_us = whole_us(tenure_.states.unprotected());
  report.holding_us = whole_us(tenure_.states.holding());
  report.wire_bytes_per_second = tenure_.wire_rate.per_second();
  report.gateways = primary.gateways().count_heard(protocol::kGatewayAbsentAfter, now);
  report.last_failover = tenure_.failover;
  report.waits = tenure_.waits.report(now);
  report.guest_busy_share = tenure_.load.busy_share();
  report.longest_callback_us = whole_us(tenure_.load.longest_callback(now));
  if (address_) report.clients = address_->report();
  for (const protocol::Laggard& one : primary.replicas().laggards(now))
    report.lags.push_back({one.member.role, one.member.host, one.bytes, whole_us(one.age), one.reason});
  report.lag_count = primary.replicas().count_lags();
  if (resync_) report.resync = resync_->report(now);
  if (driver_) driver_->report(report, now);
  if (const protocol::Succession* succession = node_->succession()) {
    report.upgrade = succession->stage();
    if (succession->freezes_guest() && report.reason == report.upgrade) report.throttled.clear();
  }
  return report;
}

bool PrimaryDriver::has_crashed_lately(Time now) const {
  return last_crash_ && now - *last_crash_ < kCrashIsNewsFor;
}

void PrimaryDriver::watch_waits(protocol::Primary& primary, Time now) {
  const auto consumed = [&streams = primary.streams()](protocol::GatewayId id) -> uint64_t {
    const auto stream = streams.live().find(id);
    if (stream != streams.live().end()) return stream->second.consumed;
    return streams.is_retired(id) ? UINT64_MAX : 0;
  };
  if (tenure_.failover && primary.released() == 0) services_.repair_turns.on_takeover(member_.id, now);
  for (const protocol::Follower& follower : primary.replicas().followers()) {
    if (follower.awaited()) tenure_.waits.on_held(follower.member(), follower.held(), now);
  }
  tenure_.waits.on_progress(primary.log().last().index, primary.released(), consumed, now);
  if (tenure_.states.is_due(now)) tenure_.states.on_state(report_state(primary, now).state, now);
  if (node_->rests()) tenure_.waits.on_rest(now);
  if (!tenure_.waits.is_due(now)) return;

  if (driver_) tenure_.load.sample(driver_->counters(), now);
  WaitWatch::Circumstances circumstances{
      .guest_busy_share = tenure_.load.busy_share(),
      .running_callback = tenure_.load.running_callback(),
      .restraint = driver_ ? driver_->throttled(now) : "",
      .paused_for_gateway = primary.gateways().output_backlogged(now) || primary.gateways().holds_input()};
  if (const protocol::Status status = primary.status(now);
      status.state == protocol::Status::State::kHolding) {
    circumstances.restraint = status.reason;
    circumstances.paused_for_gateway = false;  // its output is unconfirmed because it is held
  }
  if (now < upgrade_blamed_until_) circumstances.upgrade = upgrade_stage_;
  for (const std::string& event : tenure_.waits.look(circumstances, now)) note(event);
}

}  // namespace ccr::copy
