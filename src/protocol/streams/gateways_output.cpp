// How a guest's output becomes stream updates, and goes to the gateways once it is released.
#include <algorithm>

#include "protocol/streams/gateways.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kOutputWindow = 4 * kMiB;

}  // namespace

uint64_t Gateways::output_end(GatewayId id) const {
  const auto stream = streams_.live().find(id);
  return stream == streams_.live().end() ? 0 : stream->second.output.end();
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
    if (!turned_away_.contains({fed.gateway, fed.connection})) aborted_.insert({fed.gateway, fed.connection});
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
  // An address has all of the output, so its buffer becomes the update's. A gateway's share is not known yet.
  if (address_id_ != 0) gateways_.at(address_id_).output.reserve(output.size());
  while (const std::optional<Event> event = take_event(output)) {
    if (const std::optional<GatewayId> id = gateway_of(event->connection)) {
      Gateway& gateway = gateways_.at(*id);
      Bytes& stream = gateway.output;
      if (is_outbound(event->connection) &&
          dials_.on_output(*event, output_end(*id) + stream.size(), gateway.released.output))
        gateway.last_failed_dial = ++failed_dials_;
      // An end of file would tell that client that the guest had finished with its input.
      const ConnectionId local = event->connection & kLocalConnectionMask;
      if (event->kind == EventKind::kClose &&
          (turned_away_.erase({*id, local}) > 0 || find_poison(*id, local) != nullptr))
        append_event(stream, {EventKind::kBroken, event->connection, {}});
      append_event(stream, *event);
    } else if (event->connection == kNoConnection) {
      queries_.on_output(*event);
    } else if (event->connection == kDatagramConnection) {
      datagrams_.add(event->data);
    }
  }

  std::vector<StreamUpdate> updates;
  for (auto& [id, gateway] : gateways_) {
    const auto stream = streams_.live().find(id);
    const bool confirms =
        stream != streams_.live().end() && stream->second.output.begin() < gateway.output_confirmed;
    if (!std::exchange(gateway.changed, false) && gateway.output.empty() && !confirms) continue;
    updates.push_back({id, gateway.slot, gateway.consumed, gateway.output_confirmed,
                       gateway.retirement == Gateway::Retirement::kConsumed,
                       id == address_id_ ? Blob(std::move(gateway.output)) : Blob::copy_of(gateway.output)});
    gateway.output.clear();
  }
  std::erase_if(gateways_,
                [](const auto& one) { return one.second.retirement == Gateway::Retirement::kConsumed; });
  return updates;
}

void Gateways::end_epoch(Index index) {
  datagrams_.end_epoch(index);
  Mark& mark = marks_.emplace_back(Mark{index, streams_.progress(), events_consumed_, {}});
  for (const auto& [id, stream] : streams_.live())
    mark.offsets.push_back({id, {stream.consumed, stream.output.end()}});
}

void Gateways::release(Index index) {
  for (; !marks_.empty() && marks_.front().index <= index; marks_.pop_front()) {
    released_epoch_ = marks_.front().index;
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

}  // namespace ccr::protocol
