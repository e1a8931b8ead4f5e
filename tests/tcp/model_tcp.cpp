#include "tests/tcp/model_tcp.h"

#include <algorithm>

namespace ccr::protocol::tcp {
namespace {

constexpr Duration kFirstTimeout = 200ms;
constexpr Duration kLongestTimeout = 1600ms;
constexpr Duration kAckDelay = 40ms;
constexpr Duration kIdleBeforeProbe = 3s;

}  // namespace

ModelTcp::ModelTcp(const Tuple& tuple, uint32_t own_first, const Traits& traits, Emit emit)
    : tuple_(tuple),
      own_first_(own_first),
      traits_(traits),
      emit_(std::move(emit)),
      timeout_(kFirstTimeout) {}

void ModelTcp::connect(Time now) {
  state_ = State::kSynSent;
  send_syn();
  resend_at_ = now + timeout_;
}

void ModelTcp::repair(const Gate& gate) {
  CCR_CHECK(own_first_ == gate.first_unacked - 2);
  state_ = State::kEstablished;
  window_seq_ = peer_first_ = gate.ack_limit - 1;
  peer_scale_ = gate.peer_scale;
  traits_.scale = gate.own_scale;
  peer_edge_ = 1;
}

uint32_t ModelTcp::window() const {
  return std::min<uint64_t>(traits_.receive_buffer - input_.size(), 0xffff << traits_.scale.value_or(0));
}

void ModelTcp::emit(Header header, ByteView data) {
  const bool is_syn = (header.flags & kSyn) != 0;
  if ((header.flags & kAck) != 0) {
    header.ack = expected();
    ack_at_ = Time::max();
  }
  header.window = is_syn ? std::min<uint32_t>(window(), 0xffff) : window() >> traits_.scale.value_or(0);
  header.length = data.size();
  emit_({{tuple_, header, is_syn ? std::optional(traits_.mss) : std::nullopt,
          is_syn ? traits_.scale : std::nullopt},
         Bytes(data.begin(), data.end())});
}

void ModelTcp::send_syn() {
  emit({.seq = own_first_, .flags = static_cast<uint8_t>(state_ == State::kSynSent ? kSyn : kSyn | kAck)});
}

void ModelTcp::take_syn(const Segment& syn) {
  window_seq_ = peer_first_ = syn.header.seq;
  if (!syn.scale) traits_.scale.reset();
  peer_scale_ = traits_.scale ? *syn.scale : 0;
  peer_edge_ = syn.header.window;
}

void ModelTcp::receive_before_established(const Packet& packet, Time now) {
  const Header& header = packet.segment.header;
  const bool has_ack = (header.flags & kAck) != 0;
  const bool is_reset = (header.flags & kRst) != 0;
  if (has_ack && (state_ != State::kSynSent || header.ack != seq_at(0))) {
    if (!is_reset) emit({.seq = header.ack, .flags = kRst});
  } else if (is_reset) {
    if (has_ack) state_ = State::kReset;
  } else if ((header.flags & kSyn) != 0 && state_ == State::kListening) {
    take_syn(packet.segment);
    state_ = State::kSynReceived;
    send_syn();
    resend_at_ = now + timeout_;
  } else if ((header.flags & kSyn) != 0 && state_ == State::kSynSent && has_ack) {
    take_syn(packet.segment);
    state_ = State::kEstablished;
    resend_at_ = Time::max();
    send_ack();
    send_data(now);
  }
}

void ModelTcp::receive(const Packet& packet, Time now) {
  const Header& header = packet.segment.header;
  heard_ = now;
  if (state_ <= State::kSynSent || state_ >= State::kClosed) return receive_before_established(packet, now);
  const uint32_t end = header.seq + header.length + (header.flags & kFin);
  const bool is_in_window = !is_after(expected(), end) && !is_after(header.seq, expected() + window());
  if ((header.flags & kRst) != 0) {
    if (header.seq == expected()) {
      state_ = state_ == State::kTimeWait ? State::kClosed : State::kReset;
    } else if (is_in_window) {
      send_ack();
    }
    return;
  }
  if ((header.flags & kSyn) != 0 || !is_in_window)
    return state_ == State::kSynReceived ? send_syn() : send_ack();
  if (state_ == State::kSynReceived) {
    if (header.ack != seq_at(0)) return;
    state_ = State::kEstablished;
    resend_at_ = Time::max();
  }
  if (!take_ack(header, now)) return;
  if (end != header.seq) take_data(packet, now);
  send_data(now);
  if (has_fin_ && acked_ > output_.end()) state_ = closes_first_ ? State::kTimeWait : State::kClosed;
}

bool ModelTcp::take_ack(const Header& header, Time now) {
  if (is_after(header.ack, seq_at(highest_))) return false;
  if (is_after(seq_at(acked_), header.ack)) return true;
  if (header.ack != seq_at(acked_)) {
    acked_ += header.ack - seq_at(acked_);
    output_.drop_before(std::min(acked_, output_.end()));
    next_ = std::max(next_, acked_);
    timeout_ = kFirstTimeout;
    resend_at_ = acked_ == highest_ ? Time::max() : now + timeout_;
  } else if (is_after(window_seq_, header.seq)) {
    return true;
  }
  window_seq_ = header.seq;
  peer_edge_ = acked_ + (uint64_t{header.window} << peer_scale_);
  return true;
}

void ModelTcp::take_data(const Packet& packet, Time now) {
  const Header& header = packet.segment.header;
  const bool is_next = header.seq == expected() && early_.empty();
  if (!has_fin_) {
    const int64_t begin = static_cast<int64_t>(input_.end()) + static_cast<int32_t>(header.seq - expected());
    if (begin >= 0) early_[begin] = packet.data;
    for (; !early_.empty() && early_.begin()->first <= input_.end(); early_.erase(early_.begin())) {
      const ByteView data = early_.begin()->second;
      const ByteView fresh =
          data.subspan(std::min<uint64_t>(input_.end() - early_.begin()->first, data.size()));
      input_.push(fresh.first(std::min(fresh.size(), traits_.receive_buffer - input_.size())));
    }
    if (begin < 0 && -begin < std::ssize(packet.data))  // it began in an earlier socket's time
      input_.push(
          ByteView(packet.data).subspan(std::min<uint64_t>(input_.end() - begin, packet.data.size())));
    has_fin_ = (header.flags & kFin) != 0 && header.seq + header.length == expected();
  }
  if (!is_next || has_fin_ || !traits_.delays_acks || ack_at_ != Time::max()) return send_ack();
  ack_at_ = now + kAckDelay;
}

void ModelTcp::send_data(Time now) {
  if (state_ != State::kEstablished) return;
  for (const uint64_t limit = std::min({output_.end(), peer_edge_, acked_ + traits_.flight_bytes});
       next_ < limit;) {
    const uint64_t from = std::exchange(next_, std::min(limit, next_ + traits_.mss));
    highest_ = std::max(highest_, next_);
    emit({.seq = seq_at(from), .flags = kAck}, output_.view(from, next_));
  }
  if (is_shut_down_ && next_ == output_.end()) {
    if (highest_ == next_) closes_first_ = !has_fin_;
    highest_ = ++next_;
    emit({.seq = seq_at(output_.end()), .flags = kAck | kFin});
  }
  if (acked_ < output_.end() + is_shut_down_) resend_at_ = std::min(resend_at_, now + timeout_);
}

void ModelTcp::tick(Time now) {
  if (state_ >= State::kTimeWait) return;
  if (now >= ack_at_) send_ack();
  const Header probe{.seq = seq_at(acked_) - 1, .flags = kAck};
  if (traits_.keeps_alive && state_ == State::kEstablished && now >= heard_ + kIdleBeforeProbe) {
    heard_ = now;
    emit(probe);
  }
  if (now < resend_at_) return;
  timeout_ = std::min(2 * timeout_, kLongestTimeout);
  resend_at_ = now + timeout_;
  if (state_ != State::kEstablished) return send_syn();
  next_ = acked_;
  send_data(now);
  if (next_ == acked_) emit(probe);
}

Time ModelTcp::due() const {
  if (state_ >= State::kTimeWait) return Time::max();
  const bool probes = traits_.keeps_alive && state_ == State::kEstablished;
  return std::min({ack_at_, resend_at_, probes ? heard_ + kIdleBeforeProbe : Time::max()});
}

void ModelTcp::write(ByteView bytes, Time now) {
  output_.push(bytes);
  send_data(now);
}

void ModelTcp::shut_down(Time now) {
  is_shut_down_ = true;
  send_data(now);
}

Bytes ModelTcp::read(size_t most) {
  const bool was_narrow = input_.size() > traits_.receive_buffer / 2;
  const ByteView view = input_.view().first(std::min(most, input_.size()));
  Bytes bytes(view.begin(), view.end());
  input_.drop_before(input_.begin() + bytes.size());
  if (was_narrow && input_.size() <= traits_.receive_buffer / 2 && state_ == State::kEstablished) send_ack();
  return bytes;
}

}  // namespace ccr::protocol::tcp
