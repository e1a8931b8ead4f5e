#include "protocol/streams/connection.h"

#include "pacing/shares.h"

namespace ccr::protocol {
namespace {

// A client whose backlog is over the workload's limit stays while it reads, up to this many times the limit.
constexpr uint64_t kClientOverdraft = 8;
// All backlogs together stay within this many times the limit, or kMinTotalBacklog if that is more.
constexpr uint64_t kTotalOverdraft = 16;
constexpr uint64_t kMinTotalBacklog = kGiB;
// Once connections hold this much input between them, the rest of their backlogs stays in the sockets.
constexpr uint64_t kMostHeldInput = 16 * kMiB;
constexpr size_t kReadBeyondMostHeld = kKiB;

}  // namespace

ConnectionGroup::ConnectionGroup(InputStream& stream)
    : stream_(stream),
      is_paced_(stream.record().spec.streams == StreamKind::kPaced),
      turns_(Duration(stream.record().spec.fixed_epoch_ns)),
      shares_(std::make_unique<pacing::Shares>()) {}

ConnectionGroup::~ConnectionGroup() = default;

void ConnectionGroup::forget_turns() {
  turns_.on_answered(UINT64_MAX);
  *shares_ = {};
}

void ConnectionGroup::inherit_pace(double bytes_per_second) { shares_->inherit_pace(bytes_per_second); }

bool ConnectionGroup::follow_answers(Time now) {
  if (std::exchange(answered_, stream_.input_released()) == stream_.input_released()) return false;
  turns_.set_fixed_epoch(Duration(stream_.record().spec.fixed_epoch_ns));
  turns_.on_answered(answered_);
  shares_->set_fixed_epoch(Duration(stream_.record().spec.fixed_epoch_ns));
  shares_->on_answered(answered_, now);
  if (std::exchange(others_progress_, stream_.others_progress()) != stream_.others_progress())
    turns_.on_other_traffic(now);
  return true;
}

// A guest that keeps to its window never reaches it.
uint64_t ConnectionGroup::buffer_limit() const {
  return std::max<uint64_t>(stream_.record().spec.client_buffer_bytes, is_paced_ ? kOutputWindowOfClient : 0);
}

bool ConnectionGroup::is_overdrawn(uint64_t unsent) const {
  return unsent / kTotalOverdraft >
         std::max(stream_.record().spec.client_buffer_bytes, kMinTotalBacklog / kTotalOverdraft);
}

Connection::Connection(ConnectionGroup& group, ConnectionId id, State state, Time now)
    : group_(group), id_(id), state_(std::move(state)), ration_(state_.window_bytes), progressed_(now) {
  set_held(state_.held);
}

Connection::State Connection::state() const {
  State state = state_;
  state.window_bytes = ration_.earned();
  return state;
}

// The guest hears nothing after its own close.
void Connection::push(EventKind kind, ByteView data) {
  if (!has_guest_closed()) group_.stream_.push({kind, id_, data});
}

void Connection::on_output(const Event& event) {
  if (event.kind == EventKind::kData) {
    ration_.on_answered(group_.answered_);
    ration_.on_output(event.data.size());
  } else if (event.kind == EventKind::kCredit) {
    state_.input_credit += number_in(event.data);
  } else if (event.kind == EventKind::kShutdown && group_.is_paced_) {
    state_.guest = Guest::kShut;
  } else if (event.kind == EventKind::kClose) {
    state_.guest = Guest::kClosed;
  } else if (event.kind == EventKind::kBroken) {
    state_.guest = Guest::kReset;
  }
}

void Connection::on_taken(size_t bytes, Time now) {
  progressed_ = now;
  ration_.on_taken(bytes);
  if (!group_.is_paced_) return;
  state_.output_taken += static_cast<int64_t>(bytes);
  if (owes_credit())
    push(EventKind::kCredit, data_of(static_cast<uint32_t>(std::exchange(state_.output_taken, 0))));
}

bool Connection::owes_credit() const {
  return group_.is_paced_ && state_.output_taken >= int64_t{kLeastOutputCredit};
}

bool Connection::is_stalled(uint64_t unsent, Time now) const {
  return unsent > group_.buffer_limit() && now - progressed_ >= kStalledAfter;
}

bool Connection::is_too_slow(uint64_t unsent, Time now) const {
  return is_stalled(unsent, now) || unsent / kClientOverdraft > group_.buffer_limit();
}

size_t Connection::input_room() const {
  const bool is_bounded = group_.is_paced_ && !has_guest_closed();
  const size_t most = group_.held_bytes_ < kMostHeldInput ? kMaxEventData : kReadBeyondMostHeld;
  return is_bounded ? std::min<uint64_t>(state_.input_credit, most) : most;
}

size_t Connection::on_input(ByteView input, bool is_whole, uint64_t unsent, Time now) {
  ration_.on_answered(group_.answered_);
  state_.input_credit -= std::min<uint64_t>(state_.input_credit, input.size());
  holds_whole_read_ = is_whole;
  ration_.on_burst(input.size(), now);
  const size_t passed = pass(input, true, unsent, now);
  if (passed < input.size()) set_held(Blob::copy_of(input.subspan(passed)));
  return passed;
}

size_t Connection::pass_held_input(uint64_t unsent, Time now) {
  ration_.on_answered(group_.answered_);
  const ByteView next = state_.held.view().first(std::min(held_bytes(), kMaxEventData));
  const size_t passed = pass(next, false, unsent, now);
  const ByteView rest = state_.held.view().subspan(passed);
  if (rest.empty()) {
    set_held({});
  } else {
    state_.held = state_.held.slice(rest);
  }
  return passed;
}

void Connection::set_held(Blob input) {
  group_.held_bytes_ += input.size();
  booked_ = {&group_.held_bytes_, Unbook{input.size()}};
  state_.held = std::move(input);
}

void Connection::hold(ByteView input) {
  state_.input_credit -= std::min<uint64_t>(state_.input_credit, input.size());
  holds_whole_read_ = false;
  Bytes all;
  all.reserve(held_bytes() + input.size());
  append(all, state_.held.view());
  append(all, input);
  set_held(Blob(std::move(all)));
}

void Connection::pass_all_held_input() {
  const Blob held = state_.held;
  set_held({});
  for (ByteView rest = held.view(); !rest.empty();) {
    const size_t size = std::min(rest.size(), kMaxEventData);
    push(EventKind::kData, rest.first(size));
    ration_.on_passed(size, group_.stream_.input_end());
    rest = rest.subspan(size);
  }
}

// After the guest's close, input is read and thrown away: closing a socket with unread input would reset
// it, and lose the replies still on their way.
size_t Connection::pass(ByteView input, bool is_fresh, uint64_t unsent, Time now) {
  if (has_guest_closed()) return input.size();
  pacing::Turns::Claim claim{.connection = id_,
                             .waiting_bytes = input.size(),
                             .is_whole = holds_whole_read_,
                             .unread_bytes = unread_answers(unsent),
                             .is_over_limit = unread_answers(unsent) > group_.buffer_limit(),
                             .last_read = progressed_};
  claim.waiting_bytes = group_.shares_->allow({.connection = id_,
                                               .waiting_bytes = input.size(),
                                               .is_fresh = is_fresh && holds_whole_read_,
                                               .is_lone = pacing::Turns::is_lone(claim, ration_),
                                               .window = ration_.window(),
                                               .room = ration_.room(),
                                               .has_short_requests = ration_.has_short_requests()});
  if (claim.waiting_bytes == 0) return 0;
  claim.is_whole &= claim.waiting_bytes == input.size();
  const size_t granted = group_.turns_.grant(claim, ration_, group_.stream_.input_end(), now);
  if (granted == 0) return 0;
  push(EventKind::kData, input.first(granted));
  ration_.on_passed(granted, group_.stream_.input_end());
  group_.shares_->on_passed(id_, granted, group_.stream_.input_end(), now);
  holds_whole_read_ = false;
  // The rest waits for this epoch's release, so a server with a `main` must not hold that for an answer.
  if (group_.is_paced_ && granted < input.size()) push(EventKind::kCredit, data_of(0));
  return granted;
}

void Connection::on_dialled(std::string_view peer) { push(EventKind::kOpen, as_bytes(peer)); }

void Connection::fail_dial(int error) {
  push(EventKind::kClose, data_of(static_cast<uint32_t>(error)));
  state_.guest = Guest::kClosed;
}

void Connection::end_input() {
  if (std::exchange(state_.input, Input::kEnded) == Input::kEnded) return;
  if (!group_.is_paced_) return push(EventKind::kClose);
  if (state_.output != Output::kReset) push(EventKind::kShutdown);
}

void Connection::fail_output(int error) {
  if (group_.is_paced_ && !has_output_ended()) push(EventKind::kBroken);
  state_.output = std::max(state_.output, error == EPIPE ? Output::kEnded : Output::kReset);
}

void Connection::disconnect() {
  state_.output = Output::kReset;
  end_input();
}

void Connection::on_removed() {
  if (group_.is_paced_) push(EventKind::kClose);
}

}  // namespace ccr::protocol
