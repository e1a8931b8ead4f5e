#include "copy/program_ending.h"

#include <csignal>

#include "base/event_data.h"

namespace ccr::copy {
namespace {

constexpr uint32_t kSignal = SIGTERM;
constexpr uint32_t kStatusForSignal = 128 + kSignal;  // as a shell gives it, and so do many handlers
constexpr size_t kMostCreditedOutput = 64 * kMiB;
constexpr std::string_view kMoreMemory = "A restart with a larger --memory gives it more room as it ends";

Result<> check_refusal(const channel::Refusal& refusal) {
  using enum channel::Refusal::Reason;
  switch (refusal.reason) {
    case kMemory:
    case kFilesFull:
    case kNoRoomForChild:
    case kSnapshotLost:
      return fail("ccr {}. {}", describe(refusal), kMoreMemory);
    case kOrphan:
      if (refusal.detail == 0) return {};
      [[fallthrough]];
    case kNewProcess:
    case kSecondChild:
    case kSharedWithChild:
    case kChildDiverged:
      return fail("ccr {}", describe(refusal));
    case kExited:
      if (refusal.detail == 0 || refusal.detail == kStatusForSignal) return {};
      return fail("{}", describe(refusal));
    case kKilled:
      if (refusal.detail == kSignal) return {};
      return fail("{}", describe(refusal));
    default:
      return {};
  }
}

}  // namespace

ProgramEnding::ProgramEnding(channel::GuestProcess& guest, const protocol::Spec& spec,
                             const protocol::Streams& streams, Time clients_leave)
    : guest_(guest), streams_(streams), clients_leave_(clients_leave) {
  guest_.resume();
  guest_.set_pacing({});
  // Without a route, a dial would wait unseen.
  tell({EventKind::kRoute, streams.next_slot() << kSlotShift,
        as_bytes(fmt::format("{}", fmt::join(spec.destinations, " ")))});
  tell({EventKind::kSignal, kNoConnection, data_of(kSignal)});
}

Result<bool> ProgramEnding::advance() {
  CCR_TRY(take_output());
  for (const channel::Refusal& refusal : guest_.take_refusals()) {
    CCR_TRY(check_refusal(refusal));
    if (!refusal.is_ending()) continue;
    guest_.set_pacing({.paused = true});
    last_request_ = guest_.request_epoch();
  }
  if (guest_.counters().failed_allocations != 0) return fail("its heap was full. {}", kMoreMemory);
  if (has_dialled_ || (may_await_peer_ && last_request_ == 0))
    return fail(
        "it turned to a peer of --connect, which cannot answer in a restart. End it by `ccr signal` TERM "
        "first");
  if (Clock::now() >= clients_leave_) {
    clients_leave_ = Time::max();
    for (const auto& [gateway, stream] : streams_.live())
      tell({EventKind::kCloseSlot, stream.slot << kSlotShift});
  }
  push_input();
  return last_request_ != 0 && satisfied_request_ >= last_request_;
}

Result<> ProgramEnding::take_output() {
  while (const std::optional<channel::Chunk> chunk = CCR_TRY(guest_.peek())) {
    const Bytes sent(chunk->output.begin(), chunk->output.end());
    output_size_ += sent.size();
    Bytes piece;
    for (ByteView rest = sent; const std::optional<Event> event = take_event(rest);) {
      if (event->kind == EventKind::kClose && clients_leave_ == Time::max())
        append_event(piece, {EventKind::kBroken, event->connection});  // so that none takes it for a receipt
      has_dialled_ |= event->kind == EventKind::kConnect;
      has_sent_to_peer_ |= event->kind == EventKind::kData && is_outbound(event->connection);
      if (event->connection != kNoConnection) append_event(piece, *event);
      if (event->kind == EventKind::kData && output_size_ < kMostCreditedOutput)
        tell({EventKind::kCredit, event->connection, data_of(static_cast<uint32_t>(event->data.size()))});
    }
    if (!piece.empty()) output_.push_back(std::move(piece));
    may_await_peer_ |= has_sent_to_peer_ && chunk->ends_epoch;
    satisfied_request_ = std::max(satisfied_request_, chunk->request);
    guest_.pop();
  }
  return {};
}

void ProgramEnding::push_input() {
  size_t pushed = 0;
  for (ByteView rest = untold_; const std::optional<Event> event = take_event(rest);) {
    if (!guest_.push(*event)) break;
    pushed += event->encoded_size();
  }
  untold_.erase(untold_.begin(), untold_.begin() + static_cast<ptrdiff_t>(pushed));
  guest_.flush();
}

}  // namespace ccr::copy
