#include "tests/tcp/observer.h"

#include <algorithm>
#include <ranges>

namespace ccr::protocol::tcp {
namespace {

template <typename Map>
auto all_at(const Map& map, const Tuple& tuple) {
  const auto [begin, end] = map.equal_range(tuple);
  return std::ranges::subrange(begin, end);
}

}  // namespace

void Observer::on_released(const TestEntry& entry) {
  CCR_CHECK(table_.apply(entry.changes.bytes).has_value());
  on_released(table_, entry.output);
}

void Observer::on_released(const Table& table, ByteView output) {
  for (const auto& [id, record] : table.records()) {
    Known& known = known_[id];
    if (known.handshake.tuple != record.handshake.tuple) by_tuple_.emplace(record.handshake.tuple, &known);
    known = {record.handshake,   record.status, record.input.begin(),
             record.input.end(), known.output,  known.has_finished};
  }
  while (const std::optional<Event> event = take_event(output)) {
    Known& known = known_[event->connection & kLocalConnectionMask];
    if (event->kind == EventKind::kData) known.output += event->data.size();
    known.has_finished |= event->kind == EventKind::kShutdown || event->kind == EventKind::kClose;
  }
}

bool Observer::allows(const Known& known, const Header& header) {
  const Handshake& handshake = known.handshake;
  if ((header.flags & kSyn) != 0)
    return header.seq == handshake.own_first &&
           ((header.flags & kAck) == 0 || header.ack == handshake.peer_first + 1);
  const uint32_t output_end = handshake.own_first + 1 + known.output;
  if ((header.flags & kFin) != 0 && (!known.has_finished || header.seq + header.length != output_end))
    return false;
  if (header.length > 0 && is_after(header.seq + header.length, output_end)) return false;
  const uint32_t acknowledged = std::max<int32_t>(header.ack - handshake.peer_first - 1, 0);
  const uint64_t edge = acknowledged + (uint64_t{header.window} << (handshake.peer_scale ? kOwnScale : 0));
  return known.status.phase >= Phase::kHalfOpen &&
         acknowledged <= known.received + known.status.input_ended &&
         (header.window == 0 || edge <= known.consumed + kWindow);
}

Result<> Observer::judge(const Segment& leaving) const {
  const Header& header = leaving.header;
  if ((header.flags & kRst) != 0) {
    const auto is_open = [](const auto& entry) { return entry.second->status.phase == Phase::kOpen; };
    if (std::ranges::none_of(all_at(by_tuple_, leaving.tuple), is_open)) return {};
    return fail("a reset left for a connection that is open");
  }
  for (const auto& [tuple, known] : all_at(by_tuple_, leaving.tuple)) {
    if (allows(*known, header)) return {};
  }
  const auto first = peers_first_.find(leaving.tuple);
  if (header.flags == kAck && first != peers_first_.end() && !is_after(header.ack, first->second)) return {};
  return fail("a segment left before its commit: flags {:#x}, seq {}, ack {}, length {}, window {}",
              header.flags, header.seq, header.ack, header.length, header.window);
}

uint64_t Observer::consumed(const Tuple& tuple) const {
  uint64_t most = 0;
  for (const auto& [same, known] : all_at(by_tuple_, tuple)) most = std::max(most, known->consumed);
  return most;
}

}  // namespace ccr::protocol::tcp
