#include "protocol/streams/gateways.h"

#include <algorithm>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kOutputWindow = 4 * kMiB;
constexpr uint64_t kMaxUnconfirmedOutput = 16 * kMiB;
constexpr uint64_t kMaxUnfedInput = 32 * kMiB;  // far more than a gateway's own window
constexpr Duration kGatherLimit = 100ms;  // most of it passes anyway while the old primary's lease runs out
constexpr Duration kCatchUpLimit = 3s;    // five round trips, from a restart to confirmed output
constexpr Duration kGreetingLimit = 2s;   // three of them, and the silence before
constexpr Duration kRecoveryTime = 6s;
constexpr Duration kLongestExcuse = 30s;
constexpr Duration kTimeToGiveWay = kRetireSilentAfter - kOutOfReachAfter;  // as with no excuse
constexpr Duration kBusyFor = 2s;                                           // after a gateway's last input
constexpr uint64_t kBacklogParts = 256;
constexpr uint64_t kLeastEventsAhead = 4;
constexpr size_t kArrivalBytesPerEntry = 256 * kKiB;
constexpr const char* kSilentTooLong = "this gateway was silent for too long";

EventKind abort_kind(const Poison& poison) {
  return poison.skip_on_close ? EventKind::kForget : EventKind::kAbort;
}

}  // namespace

Gateways::Gateways(const Context& context, Term term, const Streams& streams, const Silences& silences,
                   Time now)
    : context_(context),
      term_(term),
      streams_(streams),
      after_crash_(context.record().crash.came_before(term)),
      queue_seen_(silences.queue_seen),
      started_(now),
      discounted_until_(now),
      unsent_aborts_(context.record().crash.poisoned),
      closes_first_(std::ranges::all_of(
          streams.live(), [](const auto& one) { return one.first == orphan_of(one.second.slot); })),
      next_slot_(streams.next_slot()) {
  for (const auto& [id, stream] : streams.live()) {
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
  for (const GatewayId id : silences.passed_over) passed_over_[id] = now - silences.of.at(id).total;
}

void Gateways::Gateway::hear(Time when) {
  heard = when;
  retire_at = when + kRetireSilentAfter;
  isolated = {};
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

uint64_t Gateways::output_end(GatewayId id) const {
  const auto stream = streams_.live().find(id);
  return stream == streams_.live().end() ? 0 : stream->second.output.end();
}

void Gateways::on_hello(GatewayId id, const Hello& hello, Time now) {
  if (!hello.knows(context_.record())) context_.network.send(id, Lane::kGateway, Roster{context_.record()});
  if (hello.generation != context_.record().generation) return;
  if (streams_.is_retired(id)) return refuse(id, kSilentTooLong);
  const auto [place, is_new] = gateways_.try_emplace(id);
  Gateway& gateway = place->second;
  if (is_new) gateway.slot = next_slot_++;
  gateway.hear(now);
  if (hello.input_begin > gateway.consumed || hello.output_received > output_end(id)) {
    retire(id, gateway, "it has seen output that this copy lacks");
  }
  if (gateway.retirement != Gateway::Retirement::kNone)
    return refuse(id, "this gateway's streams were retired");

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
  if (gateway.fed)
    context_.environment.note(fmt::format("closing the connections of gateway {:016x}: {}", id, reason));
  gateway.retirement = Gateway::Retirement::kDecided;
  gateway.connected = false;
  gateway.resent_until = 0;
}

bool Gateways::feed(GatewayId id, Gateway& gateway, Event event, uint64_t input_size) {
  event.connection = gateway.slot << kSlotShift | (event.connection & kLocalConnectionMask);
  if (!context_.environment.push_event(event)) return false;
  gateway.fed = true;
  gateway.input.drop_before(gateway.input.begin() + input_size);
  fed_.push_back({id, gateway.input.begin(), event.kind, event.connection & kLocalConnectionMask});
  if (is_abort(event.kind)) ++aborts_in_flight_;
  if (event.kind == EventKind::kClose && !event.data.empty())
    gateway.last_failed_dial = events_consumed_ + fed_.size();
  if (event.kind == EventKind::kOpen) {
    if (arrivals_.empty() || arrivals_.back().size() >= kArrivalBytesPerEntry) arrivals_.emplace_back();
    append_event(arrivals_.back(), event);
  }
  return true;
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
  if (!feed_aborts() || !feed_route(now)) return;
  feed_query();
  if (std::exchange(closes_first_, false)) {
    for (auto& [id, gateway] : gateways_) {
      if (!gateway.closing || gateway.retirement != Gateway::Retirement::kDecided) continue;
      feed_retirement(id, gateway, now);
      closes_first_ |= gateway.retirement == Gateway::Retirement::kDecided;
    }
    if (closes_first_) return;
  }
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
  return now - started_ < kGatherLimit && std::ranges::any_of(
                                              gateways_,
                                              [](const auto& one) {
                                                return !one.second.greeted ||
                                                       one.second.input.end() < one.second.resent_until;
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
    if (gateway.retirement == Gateway::Retirement::kNone)
      has_room &= feed_input(id, gateway, to_leave, most_each);
    if (gateway.retirement == Gateway::Retirement::kDecided) feed_retirement(id, gateway, now);
  }
  return has_room;
}

bool Gateways::feed_input(GatewayId id, Gateway& gateway, size_t pieces_to_leave, size_t most_events) {
  const std::vector<Poison>& poisoned = context_.record().crash.poisoned;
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
      for (const Poison& poison : poisoned) {
        if (poison.gateway == id && poison.connection == event->connection) {
          event = Event{abort_kind(poison), poison.connection, {}};
        }
      }
      if (!feed(id, gateway, *event, size)) return false;
      if (--most_events == 0) return true;
    }
  }
  return true;
}

std::optional<GatewayId> Gateways::gateway_of(ConnectionId connection) const {
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.slot == connection >> kSlotShift) return id;
  }
  return std::nullopt;
}

// A gateway and its orphan share a slot until the epoch of its retirement ends.
GatewayId Gateways::last_owner_of(ConnectionId connection) const {
  const GatewayId orphan = orphan_of(connection >> kSlotShift);
  return gateways_.contains(orphan) ? orphan : gateway_of(connection).value_or(orphan);
}

ConnectionId Gateways::id_of(const Poison& poison) const {
  return gateways_.at(poison.gateway).slot << kSlotShift | poison.connection;
}

bool Gateways::owes_abort(const Poison& poison) const {
  return gateways_.contains(poison.gateway) && !aborted_.contains({poison.gateway, poison.connection});
}

// A gateway opens its clients' connections in the order of their ids. No input opens one that was dialled.
bool Gateways::is_spent(const Poison& poison) const {
  const auto found = gateways_.find(poison.gateway);
  if (found == gateways_.end()) return streams_.is_retired(poison.gateway);
  return !owes_abort(poison) && (found->second.closing || is_outbound(poison.connection) ||
                                 found->second.newest >= poison.connection);
}

void Gateways::on_consumed(const Fed& fed) {
  if (fed.gateway == 0) return;
  Gateway& gateway = gateways_.at(fed.gateway);
  if (std::exchange(gateway.consumed, fed.input_after) != fed.input_after && !is_outbound(fed.connection))
    gateway.newest = std::max(gateway.newest, fed.connection);
  gateway.changed = true;
  if (fed.kind == EventKind::kRoute) return;
  if (is_abort(fed.kind)) {
    --aborts_in_flight_;
    aborted_.insert({fed.gateway, fed.connection});
  } else if (gateway.closing) {
    gateway.closing->on_consumed();
    if (fed.kind == EventKind::kCloseSlot) gateway.retirement = Gateway::Retirement::kConsumed;
  } else if (fed.connection == kNoConnection) {
    gateway.retirement = Gateway::Retirement::kConsumed;
    gateways_.at(orphan_of(gateway.slot)).changed = true;
  }
}

std::vector<StreamUpdate> Gateways::take_updates(ByteView output, uint64_t events_consumed) {
  if (events_consumed > events_consumed_) last_chunk_events_ = events_consumed - events_consumed_;
  for (; events_consumed_ < events_consumed; ++events_consumed_, fed_.pop_front()) {
    CCR_CHECK(!fed_.empty());
    on_consumed(fed_.front());
  }
  while (const std::optional<Event> event = take_event(output)) {
    if (const std::optional<GatewayId> id = gateway_of(event->connection)) {
      append_event(gateways_.at(*id).output, *event);
    } else if (event->connection == kNoConnection) {
      queries_.on_output(*event);
    }
  }

  std::vector<StreamUpdate> updates;
  for (auto& [id, gateway] : gateways_) {
    const auto stream = streams_.live().find(id);
    const bool confirms =
        stream != streams_.live().end() && stream->second.output.begin() < gateway.output_confirmed;
    if (!std::exchange(gateway.changed, false) && gateway.output.empty() && !confirms) continue;
    updates.push_back({id, gateway.slot, gateway.consumed, gateway.output_confirmed,
                       gateway.retirement == Gateway::Retirement::kConsumed, Blob::copy_of(gateway.output)});
    gateway.output.clear();
  }
  std::erase_if(gateways_,
                [](const auto& one) { return one.second.retirement == Gateway::Retirement::kConsumed; });
  return updates;
}

Bytes Gateways::take_arrivals() {
  if (arrivals_.empty()) return {};
  Bytes oldest = std::move(arrivals_.front());
  arrivals_.pop_front();
  return oldest;
}

void Gateways::end_epoch(Index index) {
  Mark& mark = marks_.emplace_back(Mark{index, streams_.progress(), events_consumed_, {}});
  for (const auto& [id, stream] : streams_.live())
    mark.offsets.push_back({id, {stream.consumed, stream.output.end()}});
}

void Gateways::release(Index index) {
  for (; !marks_.empty() && marks_.front().index <= index; marks_.pop_front()) {
    released_progress_ = marks_.front().progress;
    events_released_ = marks_.front().events;
    for (const auto& [id, offsets] : marks_.front().offsets) {
      const auto found = gateways_.find(id);
      if (found == gateways_.end()) continue;
      found->second.released = offsets;
      has_served_ |= id != orphan_of(found->second.slot) && offsets.input + offsets.output > 0;
    }
  }
  queries_.on_released(events_released_);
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
    if (!gateway.connected) continue;
    if (record_changed) context_.network.send(id, Lane::kGateway, Roster{context_.record()});
    if (gateway.accepted_term) send_output(id, gateway, may_release);
  }
}

// A gateway judges a connection by the output that has come when its input is reported, so that goes last.
void Gateways::send_output(GatewayId id, Gateway& gateway, bool may_release) {
  const auto note_answered = [&] {
    if (gateway.output_sent >= gateway.released.output) gateway.being_sent = gateway.released;
    if (gateway.output_sent >= gateway.being_sent.output)
      gateway.input_answered = std::exchange(gateway.being_sent, gateway.released).input;
  };
  const auto send = [&](Blob events) {
    const uint64_t offset = std::exchange(gateway.output_sent, gateway.output_sent + events.size());
    note_answered();
    gateway.input_reported = gateway.input_answered;
    gateway.owed_answer = false;
    context_.network.send(
        id, Lane::kGateway,
        Output{term_, offset, gateway.input_answered, released_progress_, std::move(events)});
  };
  gateway.output_sent = std::max(gateway.output_sent, gateway.output_confirmed);
  while (may_release && gateway.output_sent < gateway.released.output &&
         gateway.output_sent - gateway.output_confirmed < kOutputWindow) {
    Result<Blob> events = streams_.live().at(id).output.read_at(gateway.output_sent);
    if (!events) {
      retire(id, gateway, "the primary lacks its output: " + events.error().message);
      return refuse(id, "the primary's disk has lost this gateway's output");
    }
    send(std::move(*events));
  }
  note_answered();
  if (gateway.owed_answer || gateway.input_reported < gateway.input_answered) send({});
}

// An abort that shared its epoch with the next crash would be undone by it.
bool Gateways::careful() const {
  const auto has_resent_input = [](const auto& one) { return one.second.consumed < one.second.resent_until; };
  return after_crash_ && (aborts_in_flight_ > 0 || std::ranges::any_of(gateways_, has_resent_input));
}

std::optional<Poison> Gateways::input_under_test() const {
  if (!careful() || fed_.empty() || fed_.front().connection == kNoConnection) return std::nullopt;
  return Poison{fed_.front().gateway, fed_.front().connection, is_any_close(fed_.front().kind)};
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

bool Gateways::output_backlogged(Time now) const {
  return std::ranges::any_of(gateways_, [&](const auto& one) {
    const auto& [id, gateway] = one;
    // A silent gateway delays nobody: its output is spilled until it is retired.
    const bool silent = !gateway.connected || now - gateway.heard >= kGatewayAbsentAfter / 2;
    const uint64_t from =
        silent ? std::max(gateway.released.output, gateway.output_confirmed) : gateway.output_confirmed;
    return output_end(id) - from > kMaxUnconfirmedOutput;
  });
}

}  // namespace ccr::protocol
