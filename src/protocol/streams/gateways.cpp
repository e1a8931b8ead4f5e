#include "protocol/streams/gateways.h"

#include <algorithm>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kMaxUnfedInput = 32 * kMiB;  // far more than a gateway's own window
constexpr Duration kRecoveryTime = 6s;
constexpr Duration kTimeToResend = 2s;  // a path may carry a Hello, and lose all that is larger
constexpr Duration kLongestExcuse = 30s;
constexpr Duration kTimeToGiveWay = kRetireSilentAfter - kOutOfReachAfter;  // as with no excuse
constexpr const char* kSilentTooLong = "this gateway was silent for too long";

}  // namespace

Gateways::Gateways(const Context& context, Term term, const Streams& streams, const Silences& silences,
                   bool follows_outage, Time now)
    : context_(context),
      term_(term),
      streams_(streams),
      after_crash_(context.record().crash.came_before(term)),
      queue_seen_(silences.queue_seen),
      started_(now),
      discounted_until_(now),
      unsent_aborts_(context.record().crash.poisoned),
      next_slot_(streams.next_slot()) {
  for (const auto& [id, stream] : streams.live()) {
    if (id == kOutageMark) continue;
    const Silences::Silence silence = silences.of.contains(id) ? silences.of.at(id) : Silences::Silence();
    const Time heard = now - silence.total;
    gateways_[id] = {.slot = stream.slot,
                     .input = StreamBuffer(stream.consumed),
                     .consumed = stream.consumed,
                     .fed = true,
                     .inherited = {stream.consumed, stream.output.end()},
                     .output_confirmed = stream.output.begin(),
                     .heard = heard,
                     .retire_at = heard + kRetireSilentAfter,
                     .isolated = silence.isolated};
    if (id == orphan_of(stream.slot)) add_orphan(stream.slot, now);
  }
  wants_outage_mark_ = streams.live().contains(kOutageMark);
  const bool is_from_backup = !gateways_.empty() && std::ranges::all_of(gateways_, [](const auto& one) {
    return one.second.closing.has_value();
  });
  if (follows_outage || wants_outage_mark_ || is_from_backup) {
    outage_ = Outage::kWaiting;
    wants_outage_mark_ = !gateways_.empty();
    for (auto& [id, gateway] : gateways_) doubt(gateway);
  }
  for (const GatewayId id : silences.passed_over) passed_over_[id] = now - silences.of.at(id).total;
  if (context_.record().spec.has_address()) add_address(now);
}

void Gateways::Gateway::hear(Time when) {
  heard = when;
  retire_at = when + kRetireSilentAfter;
  isolated = {};
  is_doubted = false;
  rests_since.reset();
}

void Gateways::add_orphan(uint64_t slot, Time now) {
  Gateway& orphan = gateways_[orphan_of(slot)];
  orphan.slot = slot;
  orphan.greeted = true;
  orphan.heard = now - kLongestExcuse;
  orphan.retirement = Gateway::Retirement::kDecided;
  orphan.closing.emplace(slot, Duration(context_.record().spec.fixed_epoch_ns));
}

Silences Gateways::silences(Time now) const {
  Silences silences{.queue_seen = queue_seen_};
  for (const auto& [id, gateway] : gateways_) {
    silences.of[id] = {now - gateway.heard, gateway.isolated};
    if (gateway.retirement == Gateway::Retirement::kNone && !gateway.has_had_turn())
      silences.passed_over.insert(id);
  }
  return silences;
}

void Gateways::on_hello(GatewayId id, const Hello& hello, Time now) {
  if (address_id_ != 0) return;
  if (!hello.knows(context_.record())) context_.network.send(id, Lane::kGateway, Roster{context_.record()});
  if (hello.generation != context_.record().generation) return;
  if (streams_.is_retired(id)) return refuse(id, kSilentTooLong);
  const auto [place, is_new] = gateways_.try_emplace(id);
  Gateway& gateway = place->second;
  if (is_new) gateway.slot = next_slot_++;
  gateway.changed |= is_new;  // a restore waits only for gateways that have a stream
  if (gateway.is_doubted) {
    gateway.announced_input = hello.input_end;
    gateway.resends_by = now + kTimeToResend;
  }
  gateway.hear(now);
  if (hello.input_begin > gateway.consumed || hello.output_received > output_end(id)) {
    retire(id, gateway, "it has seen output that this copy lacks");
  }
  if (gateway.retirement != Gateway::Retirement::kNone)
    return refuse(id, "this gateway's streams were retired");

  has_inherited_greeting_ |= !is_new && !gateway.greeted;
  if (!std::exchange(gateway.greeted, true)) gateway.resent_until = hello.input_end;
  // While the link holds, what was sent is still on its way. If it was replaced unseen, the gateway takes the
  // Welcome, sends an Input, finds a gap, and greets again from the same offset.
  const bool found_gap = std::exchange(gateway.stuck_at, std::nullopt) == hello.output_received;
  gateway.greeted_at = hello.output_received;
  gateway.output_confirmed = std::max(gateway.output_confirmed, hello.output_received);
  if (!std::exchange(gateway.connected, true) || found_gap) gateway.output_sent = gateway.output_confirmed;
  gateway.input_reported = 0;
  context_.network.send(id, Lane::kGateway, Welcome{term_, gateway.input.end()});
}

void Gateways::on_input(GatewayId id, const Input& input, Time now) {
  const auto found = gateways_.find(id);
  if (found == gateways_.end() || !found->second.connected || input.term != term_) return;
  Gateway& gateway = found->second;
  if (input.offset > gateway.input.end() || gateway.input.size() > kMaxUnfedInput) {
    gateway.connected = false;  // the gateway hears nothing more, and says Hello again
    return;
  }
  gateway.hear(now);
  gateway.accepted_term = true;
  gateway.stuck_at = gateway.greeted_at;
  if (!input.events.empty()) gateway.sent_input = now;
  gateway.owed_answer |= input.events.empty();
  gateway.output_confirmed =
      std::max(gateway.output_confirmed, std::min(input.output_received, output_end(id)));
  const uint64_t known = gateway.input.end() - input.offset;
  if (known < input.events.size()) gateway.input.push(input.events.slice(input.events.view().subspan(known)));
}

void Gateways::on_draining(GatewayId id, Time now) {
  if (const auto found = gateways_.find(id); found != gateways_.end())
    found->second.drains_until = now + kGatewayAbsentAfter;
}

// A firewall closes links too, so that is no sign of a death.
void Gateways::on_link_lost(GatewayId id) {
  if (const auto found = gateways_.find(id); found != gateways_.end()) found->second.connected = false;
}

// Its keepalives stand behind the frame that is arriving, so that is answered in their place.
void Gateways::hear_trickle(GatewayId id, Gateway& gateway, Time now) {
  const Time since = gateway.trickle.look(context_.network, id, now);
  if (since <= gateway.heard) return;
  gateway.hear(since);
  gateway.owed_answer = true;
}

// The cut is this primary's own, and its replicas may be back before its gateways are.
void Gateways::discount_isolation(bool is_isolated, Time now) {
  const Time since = std::exchange(discounted_until_, now);
  if (!is_isolated) return;
  for (auto& [id, gateway] : gateways_)
    gateway.isolated += std::max(now - std::max(since, gateway.heard), 0ns);
}

void Gateways::forgive(Duration stall) {
  discounted_until_ += stall;
  for (auto& [id, gateway] : gateways_) {
    gateway.heard += stall;
    gateway.retire_at += stall;
    gateway.lag.stuck_since += stall;
  }
}

void Gateways::close() {
  for (const auto& [id, gateway] : gateways_) context_.network.disconnect(id);
}

void Gateways::refuse(GatewayId id, const std::string& reason) {
  context_.network.send(id, Lane::kGateway, Refusal{term_, Refusal::Cause::kRetired, reason});
}

void Gateways::retire(GatewayId id, Gateway& gateway, const std::string& reason) {
  if (gateway.retirement != Gateway::Retirement::kNone) return;
  if (may_have_dead_connections()) doubt(gateway);
  if (gateway.fed)
    context_.environment.note(fmt::format("closing the connections of gateway {:016x}: {}", id, reason));
  gateway.retirement = Gateway::Retirement::kDecided;
  gateway.connected = false;
  gateway.resent_until = 0;
}

// A dial may not get through a full link at all, and TCP backs off for seconds after the queue has drained.
bool Gateways::is_excused(const Gateway& gateway, Time now) const {
  if (!queue_seen_ || now - gateway.heard >= kLongestExcuse) return false;
  const bool fell_silent_behind_it = gateway.heard < *queue_seen_ - kGatewayAbsentAfter;
  return now == *queue_seen_ || (fell_silent_behind_it && now - *queue_seen_ < kRecoveryTime);
}

// Once one has come through as the strain ended, those that have not are no sign of it.
bool Gateways::are_out_of_reach(Time now) const {
  if (count_heard(kOutOfReachAfter, now) > 0) return false;
  const bool has_drained = queue_seen_ && now > *queue_seen_;
  if (has_drained && count_heard(now - *queue_seen_ + kGatewayAbsentAfter, now) > 0) return true;
  return std::ranges::none_of(gateways_, [&](const auto& one) { return is_excused(one.second, now); });
}

void Gateways::tick(bool may_release, bool behind_queue, Time now) {
  if (behind_queue) queue_seen_ = now;
  const bool record_changed =
      std::exchange(announced_version_, context_.record().version) != context_.record().version;
  // An excuse also keeps this primary from giving way to a replica that they reach, which must come first.
  if (count_heard(kOutOfReachAfter, now) == 0 && !are_out_of_reach(now)) retires_from_ = now + kTimeToGiveWay;
  // Gateways leave a primary whose successor they know, and that successor would inherit their retirement.
  const bool may_retire = may_release && context_.keeper.latest().term <= term_ && now >= retires_from_;
  for (auto& [id, gateway] : gateways_) {
    if (gateway.connected) hear_trickle(id, gateway, now);
    if (now >= gateway.retire_at + gateway.isolated && !is_excused(gateway, now) && may_retire &&
        gateway.retirement == Gateway::Retirement::kNone) {
      retire(id, gateway, "it has stopped answering");
      refuse(id, kSilentTooLong);  // a frozen gateway finds this as it wakes, before it takes new clients
    }
    watch_output(id, gateway, may_retire, now);
    if (!gateway.connected) continue;
    if (record_changed) context_.network.send(id, Lane::kGateway, Roster{context_.record()});
    if (gateway.accepted_term) send_output(id, gateway, may_release);
  }
}

size_t Gateways::count_heard(Duration within, Time now) const {
  return std::ranges::count_if(gateways_, [&](const auto& one) {
    return one.second.accepted_term && now - one.second.heard < within;
  });
}

bool Gateways::awaits_greeting(Time now) const {
  return std::ranges::any_of(gateways_, [&](const auto& one) {
    const Gateway& gateway = one.second;
    return !gateway.greeted && gateway.retirement == Gateway::Retirement::kNone && now < gateway.retire_at;
  });
}

}  // namespace ccr::protocol
