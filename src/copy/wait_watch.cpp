#include "copy/wait_watch.h"

#include "protocol/timing.h"

namespace ccr::copy {
namespace {

using control::Stage;

constexpr Duration kLongWait = 1s;
constexpr Duration kRememberFor = 10s;  // so that a check or a scrape every few seconds sees it
constexpr Duration kOwnStall = 500ms;
constexpr size_t kMaxBatches = 4096;  // later ones count as part of the last
constexpr size_t kMaxNameBytes = 64;

Duration from_us(uint64_t micros) {
  return std::chrono::microseconds(std::min<uint64_t>(micros, 1ULL << 48));
}

control::Quantiles quantiles_of(RecentDurations& durations, Time now) {
  return {durations.quantile_us(0.5, now), durations.quantile_us(0.99, now)};
}

}  // namespace

void WaitWatch::on_message(protocol::GatewayId from, const protocol::Message& message, Time now) {
  if (const auto* input = std::get_if<protocol::Input>(&message))
    on_input(gateways_[from], input->offset + input->events.size(), input->events.size(), now);
  const auto found = gateways_.find(from);
  if (found == gateways_.end()) return;
  Gateway& gateway = found->second;
  const bool rests = std::holds_alternative<protocol::Rest>(message);
  gateway.heard =
      std::max(gateway.heard, rests ? now + protocol::kRestInterval - protocol::kGatewayKeepalive : now);
  const auto* waits = std::get_if<protocol::Waits>(&message);
  if (waits == nullptr) return;
  gateway.waits = *waits;
  gateway.waits.gateway.resize(std::min(waits->gateway.size(), kMaxNameBytes));
  gateway.is_news = true;
  // One that comes back under a new id may never have closed its old link.
  std::erase_if(gateways_, [&](const auto& other) {
    return other.second.waits.gateway == gateway.waits.gateway && now - other.second.heard > kLongWait;
  });
}

void WaitWatch::on_own_input(protocol::GatewayId address, uint64_t end, Time now) {
  Gateway& own = gateways_[address];
  own.heard = now;
  if (!own_replies_) own_replies_.emplace();
  on_input(own, end, own.end == 0 ? 1 : end - own.end, now);  // the first one's size is not known
}

void WaitWatch::on_input(Gateway& gateway, uint64_t end, uint64_t bytes, Time now) {
  if (bytes == 0 || end <= gateway.end) return;
  if (gateway.unconsumed.size() < kMaxBatches) gateway.unconsumed.push_back({0, 0, now});
  gateway.unconsumed.back().end = gateway.end = end;
  gateway.unconsumed.back().bytes += bytes;
}

void WaitWatch::on_held(const protocol::Member& replica, protocol::Index held, Time now) {
  const auto [found, is_new] = replicas_.try_emplace(replica.id);
  Replica& known = found->second;
  if (is_new) known.report = {.role = replica.role, .host = replica.host};
  known.is_awaited = true;
  if (held <= known.held) return;
  for (auto one = std::ranges::upper_bound(held_, known.held, {}, &Held::index);
       one != held_.end() && one->index <= held; ++one) {
    known.times.add(now - one->consumed, now, one->bytes);
    one->held_last_by = replica.id;
  }
  known.held = held;
}

void WaitWatch::on_progress(protocol::Index last, protocol::Index released,
                            const std::function<uint64_t(protocol::GatewayId)>& consumed, Time now) {
  if (std::exchange(last_, last) != last) {
    for (auto& [id, gateway] : gateways_) {
      if (!gateway.unconsumed.empty()) take_consumed(gateway, consumed(id), now);
    }
  }
  for (auto one = replicas_.begin(); one != replicas_.end();)
    one = std::exchange(one->second.is_awaited, false) ? std::next(one) : replicas_.erase(one);
  for (; !held_.empty() && held_.front().index <= released; held_.pop_front()) {
    const Held& held = held_.front();
    for (auto& [id, replica] : replicas_) {
      replica.report.bytes += held.bytes;
      if (id == held.held_last_by) replica.report.last_bytes += held.bytes;
    }
    for_replicas_.add(now - held.consumed, now, held.bytes);
    if (own_replies_) own_replies_->add(now - held.arrived, now, held.bytes);
    peak_for_replicas_.add(now - held.consumed, now);
    longest_here_ = std::max(longest_here_, now - held.arrived);
  }
}

void WaitWatch::take_consumed(Gateway& gateway, uint64_t offset, Time now) {
  for (auto& batches = gateway.unconsumed; !batches.empty() && batches.front().end <= offset;
       batches.pop_front()) {
    const Batch& batch = batches.front();
    for_guest_.add(now - batch.arrived, now, batch.bytes);
    peak_for_guest_.add(now - batch.arrived, now);
    const bool joins = !held_.empty() && (held_.back().index == last_ || held_.size() >= kMaxBatches);
    if (!joins) held_.push_back({last_, 0, batch.arrived, now});
    held_.back().index = last_;
    held_.back().bytes += batch.bytes;
    held_.back().arrived = std::min(held_.back().arrived, batch.arrived);
  }
}

Duration WaitWatch::age_of_oldest(Time now) {
  Time oldest = now;
  for (const auto& [id, gateway] : gateways_) {
    if (!gateway.unconsumed.empty()) oldest = std::min(oldest, gateway.unconsumed.front().arrived);
  }
  peak_for_guest_.add(now - oldest, now);
  if (held_.empty()) return now - oldest;
  peak_for_replicas_.add(now - held_.front().consumed, now);
  return now - std::min(oldest, held_.front().arrived);
}

std::vector<std::string> WaitWatch::look(const Circumstances& circumstances, Time now) {
  std::vector<std::string> events;
  const bool was_stalled =
      now - std::max(std::exchange(looked_, now), rested_ + protocol::kRestInterval) > kOwnStall;
  const Duration here = std::max(age_of_oldest(now), std::exchange(longest_here_, 0ns));
  if (here > kLongWait) record(here, explain_here(circumstances, now), now, events);

  for (auto& [id, gateway] : gateways_) {
    if (was_stalled) gateway.heard = now;
    // A frozen gateway's kernel goes on taking clients and their input, which nobody can see.
    const Duration silence = now - gateway.heard - protocol::kGatewayKeepalive;
    peak_silence_.add(std::max(now - gateway.heard, 0ns), now);
    if (silence > kLongWait)
      record(silence, {Stage::kGateway, gateway.name() + " is frozen or cut off"}, now, events);
    if (!std::exchange(gateway.is_news, false)) continue;
    unread_.add(from_us(gateway.waits.unread_us), now);
    const Duration seen = from_us(std::max(gateway.waits.longest_us, gateway.waits.unread_us));
    if (seen > kLongWait) record(seen, explain(gateway, circumstances, now), now, events);
  }
  return events;
}

// Input stays unread once the window is full, so the stage to blame is the one that holds the window.
WaitWatch::Finding WaitWatch::explain(const Gateway& gateway, const Circumstances& circumstances,
                                      Time now) const {
  const Duration in_window = from_us(gateway.waits.longest_us);
  if (!circumstances.upgrade.empty()) return explain_here(circumstances, now);
  if (in_window > now - began_) return {Stage::kFailover, "no primary was serving"};
  if (in_window <= kLongWait && !gateway.waits.window_full)
    return {Stage::kGateway, gateway.name() + " reads less than its clients send"};
  if (in_window <= 2 * (peak_for_guest_.get(now) + peak_for_replicas_.get(now)))
    return explain_here(circumstances, now);
  if (2 * peak_silence_.get(now) > std::max(in_window, kLongWait))
    return {Stage::kGateway, gateway.name() + " was frozen or cut off"};
  return {Stage::kNetwork, "the link from " + gateway.name() + " is slow"};
}

WaitWatch::Finding WaitWatch::explain_here(const Circumstances& circumstances, Time now) const {
  if (!circumstances.upgrade.empty()) return {Stage::kUpgrade, circumstances.upgrade};
  const bool guest_works = circumstances.guest_busy_share >= 0.5;
  if (!guest_works && circumstances.paused_for_gateway)
    return {Stage::kGateway, "the guest waits until a gateway has taken its output"};
  if (!guest_works && !circumstances.restraint.empty()) return {Stage::kReplicas, circumstances.restraint};
  if (peak_for_replicas_.get(now) > peak_for_guest_.get(now))
    return {Stage::kReplicas, "replies are held until they acknowledge"};
  if (circumstances.running_callback > kLongWait / 2) return {Stage::kGuest, "one callback is taking long"};
  return {Stage::kGuest, fmt::format("it is busy {:.0f}% of the time", 100 * circumstances.guest_busy_share)};
}

void WaitWatch::record(Duration wait, const Finding& finding, Time now, std::vector<std::string>& events) {
  Spell& spell = spells_[static_cast<size_t>(finding.stage)];
  if (now >= spell.until) {
    spell = {.count = spell.count + 1, .cause = finding.cause};
    events.push_back(
        fmt::format("input waits over a second for the {}: {}", name_of(finding.stage), finding.cause));
  }
  spell.until = now + kRememberFor;
  spell.longest = std::max(spell.longest, wait);
}

control::WaitReport WaitWatch::report(Time now) {
  control::WaitReport report{.guest = quantiles_of(for_guest_, now),
                             .replicas = quantiles_of(for_replicas_, now),
                             .unread_us = whole_us(unread_.get(now)),
                             .oldest_us = whole_us(age_of_oldest(now))};
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.waits.p99_us > report.reply.p99_us)
      report.reply = {gateway.waits.p50_us, gateway.waits.p99_us};
    report.oldest_us = std::max(report.oldest_us, gateway.waits.oldest_us);
  }
  if (own_replies_) report.reply = quantiles_of(*own_replies_, now);
  for (auto& [id, replica] : replicas_) {
    replica.report.time = quantiles_of(replica.times, now);
    report.acks.push_back(replica.report);
  }
  const uint64_t here_us = report.guest.p50_us + report.replicas.p50_us;
  report.network_p50_us = report.reply.p50_us - std::min(here_us, report.reply.p50_us);
  for (const Stage stage : control::kStages) {
    const Spell& spell = spells_[static_cast<size_t>(stage)];
    report.long_wait_counts[std::string(name_of(stage))] = spell.count;
    if (now < spell.until)
      report.long_waits.push_back({std::string(name_of(stage)), whole_us(spell.longest), spell.cause});
  }
  return report;
}

}  // namespace ccr::copy
