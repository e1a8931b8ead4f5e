// After an outage, the guest hears of the connections that have died in it before other input or its timer
// (R7). journal/bugs/bug-672-orders-trade-after-site-power-cut.md has the options that lost.
#include <algorithm>
#include <ranges>

#include "protocol/streams/gateways.h"

namespace ccr::protocol {
namespace {

bool is_end(EventKind kind) { return kind == EventKind::kClose || kind == EventKind::kShutdown; }

// Those that the guest takes for open, and that end in this input.
std::set<ConnectionId> find_ended(const StreamBuffer& input) {
  std::set<ConnectionId> opened;
  std::set<ConnectionId> ended;
  for (uint64_t offset = input.begin(); offset < input.end();) {
    const Blob piece = input.piece_at(offset);
    for (ByteView events = piece.view(); const std::optional<Event> event = take_event(events);) {
      if (event->kind == EventKind::kOpen) opened.insert(event->connection);
      if (is_end(event->kind) && !opened.contains(event->connection)) ended.insert(event->connection);
    }
    offset += piece.size();
  }
  return ended;
}

}  // namespace

void Gateways::doubt(Gateway& gateway) {
  if (gateway.retirement != Gateway::Retirement::kNone) return;
  gateway.is_doubted = wants_outage_mark_ = true;
  outage_ = Outage::kWaiting;
}

// A forced recovery gives every gateway a new id, so an inherited one that greets shows that it is long over.
bool Gateways::may_have_dead_connections() const {
  const bool may_be_recovered = context_.record().generation != 0 && !has_inherited_greeting_;
  return std::ranges::any_of(gateways_ | std::views::values, [&](const Gateway& gateway) {
    return gateway.retirement == Gateway::Retirement::kNone &&
           (gateway.is_doubted || (may_be_recovered && !gateway.greeted));
  });
}

bool Gateways::holds_timer() const {
  return outage_ != Outage::kOver || events_consumed_ < closes_until_ ||
         (address_ != nullptr && address_->is_telling_ends());
}

std::optional<StreamUpdate> Gateways::take_outage_mark() {
  wants_outage_mark_ &= holds_timer();
  const auto mark = streams_.live().find(kOutageMark);
  if (wants_outage_mark_ == (mark != streams_.live().end())) return std::nullopt;
  return StreamUpdate{.gateway = kOutageMark,
                      .slot = wants_outage_mark_ ? next_slot_++ : mark->second.slot,
                      .retire = !wants_outage_mark_};
}

// True once all are fed.
bool Gateways::feed_closes(Time now) {
  const auto all = gateways_ | std::views::values;
  if (outage_ == Outage::kWaiting) {
    const auto is_resending = [&](const Gateway& gateway) {
      return gateway.input.end() < gateway.announced_input && now < gateway.resends_by;
    };
    if (std::ranges::any_of(all, is_resending)) return false;
    for (Gateway& gateway : all) gateway.ended = find_ended(gateway.input);
    outage_ = Outage::kClosing;
  }
  const auto is_due = [](const Gateway& one) { return one.retirement == Gateway::Retirement::kDecided; };
  for (auto& [id, gateway] : gateways_) {
    if (is_due(gateway)) feed_retirement(id, gateway, now);
  }
  if (std::ranges::any_of(all, is_due) || !feed_to_the_last_end()) return false;
  outage_ = Outage::kOver;
  closes_until_ = events_consumed_ + fed_.size();
  return true;
}

// A gateway's input keeps its order. What it has from other clients before an end goes only when no gateway
// can come nearer to one without that.
bool Gateways::feed_to_the_last_end() {
  for (bool is_blocked = false;;) {
    bool has_more = false;
    const size_t before = fed_.size();
    for (auto& [id, gateway] : gateways_) {
      if (gateway.ended.empty() || gateway.retirement != Gateway::Retirement::kNone) continue;
      has_more = true;
      const Blob piece = gateway.input.piece_at(gateway.input.begin());
      ByteView events = piece.view();
      const Event next = take_event(events).value_or(Event{});
      const bool is_anothers = next.kind == EventKind::kData && !gateway.ended.contains(next.connection);
      if (is_anothers && !std::exchange(is_blocked, false)) continue;
      if (!feed_input(id, gateway, 0, 1)) return false;
      if (is_end(next.kind)) gateway.ended.erase(next.connection);
    }
    if (!has_more) return true;
    is_blocked = fed_.size() == before;
  }
}

}  // namespace ccr::protocol
