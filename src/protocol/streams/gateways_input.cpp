// What a primary feeds to its guest, and in which order.
#include <algorithm>

#include "protocol/streams/gateways.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kGatherLimit = 100ms;  // most of it passes anyway while the old primary's lease runs out
constexpr Duration kCatchUpLimit = 3s;    // five round trips, from a restart to confirmed output
constexpr Duration kGreetingLimit = 2s;   // three of them, and the silence before
constexpr Duration kBusyFor = 2s;         // after a gateway's last input
constexpr uint64_t kBacklogParts = 256;
constexpr uint64_t kLeastEventsAhead = 4;
constexpr size_t kArrivalBytesPerEntry = 256 * kKiB;

EventKind abort_kind(const Poison& poison) {
  return poison.skip_on_close ? EventKind::kForget : EventKind::kAbort;
}

}  // namespace

bool Gateways::feed(GatewayId id, Gateway& gateway, Event event, uint64_t input_size) {
  event.connection = gateway.slot << kSlotShift | (event.connection & kLocalConnectionMask);
  if (!context_.environment.push_event(event)) return false;
  gateway.fed = true;
  gateway.input.drop_before(gateway.input.begin() + input_size);
  fed_.push_back({id, gateway.input.begin(), event.kind, event.connection & kLocalConnectionMask});
  if (is_abort(event.kind)) ++aborts_in_flight_;
  if (is_outbound(event.connection) && dials_.on_input(event)) gateway.last_failed_dial = ++failed_dials_;
  if (event.kind == EventKind::kOpen) {
    if (arrivals_.empty() || arrivals_.back().size() >= kArrivalBytesPerEntry) arrivals_.emplace_back();
    append_event(arrivals_.back(), event);
  }
  return true;
}

// A gateway's record may be out of date or forged, so the primary's says where a port leads, and whether it
// is this workload's at all. The guest ignores the rest of a connection that it has not seen open.
bool Gateways::feed_arrival(GatewayId id, Gateway& gateway, const Event& open) {
  const Spec& spec = context_.record().spec;
  Arrival arrival = Arrival::read(open.data);
  const bool is_lone = arrival.mapping.port == 0 && spec.port_map.empty();
  if (is_lone) return feed(id, gateway, open, open.encoded_size());
  arrival.mapping = spec.mapping_of(arrival.mapping.port);
  if (arrival.mapping.port == 0) {
    if (!feed(id, gateway, {EventKind::kAbort, open.connection, {}}, open.encoded_size())) return false;
    turned_away_.emplace(id, open.connection & kLocalConnectionMask);
    context_.keeper.refresh();  // the gateway may have seen a later record
    return true;
  }
  Bytes data;
  arrival.write(data);
  return feed(id, gateway, {EventKind::kOpen, open.connection, data}, open.encoded_size());
}

// A gateway is retired in one step, and an orphan takes over its slot until all its connections are closed.
// So no later primary serves a gateway whose closes have begun.
void Gateways::feed_retirement(GatewayId id, Gateway& gateway, Time now) {
  const auto feed_one = [&](const Event& event) { return feed(id, gateway, event, 0); };
  if (!gateway.closing) {
    if (!feed_one({EventKind::kClose, kNoConnection, {}})) return;
    gateway.retirement = Gateway::Retirement::kFed;
    add_orphan(gateway.slot, now);
    return feed_retirement(orphan_of(gateway.slot), gateways_.at(orphan_of(gateway.slot)), now);
  }
  if (gateway.closing->feed(context_.environment, feed_one, !streams_.live().contains(id), now))
    gateway.retirement = Gateway::Retirement::kFed;
}

bool Gateways::feed_aborts() {
  for (; !unsent_aborts_.empty(); unsent_aborts_.pop_back()) {
    const Poison& poison = unsent_aborts_.back();
    const auto found = gateways_.find(poison.gateway);
    if (found == gateways_.end()) continue;
    if (!feed(poison.gateway, found->second, {abort_kind(poison), poison.connection, {}}, 0)) return false;
  }
  return true;
}

bool Gateways::feed_own(const Event& event) {
  if (!context_.environment.push_event(event)) return false;
  fed_.push_back({0, 0, event.kind, kNoConnection});
  return true;
}

// A route is that gateway's input, so its slot is in the checkpoint before any dial that goes through it. It
// is withdrawn before the slot's connections are closed, so no dial outlasts the slot. After a failed
// dial it moves on, since another gateway may reach what this one cannot.
bool Gateways::feed_route(Time now) {
  const Spec& spec = context_.record().spec;
  if (spec.streams == StreamKind::kPlain) return true;
  const auto fitness = [&](const auto& one) {
    const Gateway& gateway = one.second;
    const bool can_dial =
        gateway.connected && gateway.accepted_term && now - gateway.heard < kGatewayAbsentAfter;
    return std::tuple(can_dial, now >= gateway.drains_until, ~gateway.last_failed_dial, one.first == route_);
  };
  const auto route = std::ranges::max_element(gateways_, {}, fitness);
  const GatewayId id = route != gateways_.end() && std::get<0>(fitness(*route)) ? route->first : 0;
  if (id == route_ && (id == 0 || routed_to_ == spec.destinations)) return true;
  const std::string destinations = fmt::format("{}", fmt::join(spec.destinations, " "));
  const Event event{EventKind::kRoute, kNoConnection, as_bytes(destinations)};
  if (!(id != 0 ? feed(id, route->second, event, 0) : feed_own(event))) return false;
  route_ = id;
  routed_to_ = spec.destinations;
  return true;
}

void Gateways::feed_query() {
  if (const std::optional<Event> query = queries_.next(); query && feed_own(*query))
    queries_.on_fed(events_consumed_ + fed_.size());
}

void Gateways::feed_guest(bool link_is_short, Time now) {
  if (address_ != nullptr) take_address_input(now);
  if (may_have_dead_connections() || !feed_aborts() || !feed_route(now)) return;
  feed_query();
  if (outage_ != Outage::kOver && !feed_closes(now)) return;
  // After a takeover each gateway resends its backlog in one go. Fed as it came, one's clients would hear
  // nothing until another's had all been answered. So the backlogs are gathered, and then mixed in
  // proportion.
  if (awaits_resent_input(now) || awaits_passed_over(now)) return;
  // In turns the feed can only double with each epoch, and fixed epochs may be long.
  takes_turns_ |= link_is_short && context_.record().spec.fixed_epoch_ns == 0;
  if (takes_turns_) return feed_in_turns(link_is_short, now);
  bool resending = false;
  for (auto& [id, gateway] : gateways_) {
    gateway.backlog = gateway.input.piece_count();
    resending |= gateway.backlog > 0 && gateway.input.begin() < gateway.resent_until;
  }
  for (uint64_t parts_left = resending ? kBacklogParts : 1; parts_left > 0;) {
    if (!feed_all_but(--parts_left, now)) return;
  }
}

bool Gateways::awaits_resent_input(Time now) const {
  return address_id_ == 0 && now - started_ < kGatherLimit &&
         std::ranges::any_of(
             gateways_,
             [](const auto& one) {
               return !one.second.greeted || one.second.input.end() < one.second.resent_until;
             });
}

// Near clients that keep crashing the guest would end every term before a distant gateway had a reply.
bool Gateways::awaits_passed_over(Time now) const {
  if (now - started_ >= kCatchUpLimit) return false;
  return std::ranges::any_of(passed_over_, [&](const auto& one) {
    const auto found = gateways_.find(one.first);
    if (found == gateways_.end())
      return now - one.second < kGreetingLimit;  // the guest has had no input of it
    const Gateway& gateway = found->second;
    return gateway.retirement == Gateway::Retirement::kNone && !gateway.has_caught_up() &&
           now - gateway.heard < kGreetingLimit;
  });
}

// The guest's ring could hold many seconds of work, and a gateway whose input came a moment late would wait
// behind all of it. So the backlog stays here, but for about two epochs.
// So could the log. A full link delays input too, so that counts while a busy gateway has none here.
void Gateways::feed_in_turns(bool link_is_short, Time now) {
  const uint64_t most_ahead = std::max(kLeastEventsAhead, 2 * last_chunk_events_);
  while (fed_.size() < most_ahead) {
    const uint64_t unreleased = events_consumed_ - events_released_ + fed_.size();
    if (link_is_short && unreleased >= most_ahead && expects_input(now)) return feed_the_answered();
    const size_t before = fed_.size();
    if (!feed_all_but(0, now, 1)) return;
    takes_turns_ = fed_.size() > before;
    if (!takes_turns_) return;
  }
}

bool Gateways::expects_input(Time now) const {
  return std::ranges::any_of(gateways_, [&](const auto& one) {
    return one.second.input.size() == 0 && now < one.second.sent_input + kBusyFor;
  });
}

// One event of each gateway that has none unreleased.
void Gateways::feed_the_answered() {
  for (auto& [id, gateway] : gateways_) {
    if (gateway.is_input_held()) continue;
    if (gateway.retirement == Gateway::Retirement::kNone && gateway.input.begin() <= gateway.released.input)
      feed_input(id, gateway, 0, 1);
  }
}

// Leaves that many parts of each backlog. False if the ring is full.
bool Gateways::feed_all_but(uint64_t parts, Time now, size_t most_each) {
  bool has_room = true;
  // Gateways take turns to go first, so that a full ring starves none.
  auto next = gateways_.upper_bound(fed_first_);
  for (size_t turn = 0; turn < gateways_.size(); ++turn, ++next) {
    if (next == gateways_.end()) next = gateways_.begin();
    auto& [id, gateway] = *next;
    if (turn == 0) fed_first_ = id;
    const size_t to_leave = gateway.backlog * parts / kBacklogParts;
    if (gateway.retirement == Gateway::Retirement::kNone && !gateway.is_input_held())
      has_room &= feed_input(id, gateway, to_leave, most_each);
    if (gateway.retirement == Gateway::Retirement::kDecided) feed_retirement(id, gateway, now);
  }
  return has_room;
}

bool Gateways::feed_input(GatewayId id, Gateway& gateway, size_t pieces_to_leave, size_t most_events) {
  const bool is_paced = context_.record().spec.streams == StreamKind::kPaced;
  while (gateway.input.piece_count() > pieces_to_leave) {
    const Blob piece = gateway.input.piece_at(gateway.input.begin());
    for (ByteView events = piece.view(); !events.empty();) {
      std::optional<Event> event = take_event(events);
      if (!event || (event->kind > EventKind::kClose && !(is_paced && is_flow_control(event->kind))) ||
          (event->connection & kLocalConnectionMask) == kNoConnection) {
        retire(id, gateway, "its input is malformed");
        return true;
      }
      const uint64_t size = event->encoded_size();
      if (const Poison* poison = find_poison(id, event->connection))
        event = Event{abort_kind(*poison), poison->connection, {}};
      const bool is_arrival =
          event->kind == EventKind::kOpen && !is_outbound(event->connection) && id != address_id_;
      if (!(is_arrival ? feed_arrival(id, gateway, *event) : feed(id, gateway, *event, size))) return false;
      if (--most_events == 0) return true;
    }
  }
  return true;
}

Bytes Gateways::take_arrivals() {
  if (arrivals_.empty()) return {};
  Bytes oldest = std::move(arrivals_.front());
  arrivals_.pop_front();
  return oldest;
}

}  // namespace ccr::protocol
