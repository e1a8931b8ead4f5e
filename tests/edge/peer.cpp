#include "tests/edge/peer.h"

#include "net/socket.h"
#include "tests/tcp/stand_in.h"

namespace ccr::edge {

using protocol::tcp::byte_at;

Peer::Peer(net::Loop& loop, Fd socket, Habits habits, uint64_t stream)
    : socket_(std::move(socket)), habits_(habits), stream_(stream) {
  watch_ = loop.watch(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLET, [this](uint32_t events) {
    is_readable_ |= (events & ~EPOLLOUT) != 0;
    is_writable_ |= (events & EPOLLOUT) != 0;
  });
}

uint64_t Peer::unacknowledged() const { return net::delivery_of(socket_.get()).outstanding_bytes; }

void Peer::fail(int error) {
  if (state_ != State::kRunning) return;
  state_ = State::kFailed;
  error_ = error;
}

void Peer::step(Time now) {
  if (state_ == State::kRunning && habits_.reads) read(now);
  if (state_ == State::kRunning) write(now);
  if (state_ == State::kRunning && has_seen_end_ && has_shut_down_) {
    if (received_ != std::min(sent_, habits_.echoed)) fail(ENODATA);
    if (state_ == State::kRunning && unacknowledged() == 0) state_ = State::kEnded;
  }
  if (state_ == State::kRunning) return;
  watch_ = {};
  socket_ = {};
}

void Peer::write(Time now) {
  const bool is_due =
      habits_.interval == 0s ? received_ == std::min(wanted_, habits_.echoed) : now >= next_message_;
  if (is_due && sent_ == wanted_ && wanted_ < habits_.total) {
    if (received_ == wanted_) waits_since_ = now;
    wanted_ += std::min<uint64_t>(habits_.message_bytes, habits_.total - wanted_);
    next_message_ = now + habits_.interval;
  }
  while (is_writable_ && sent_ < wanted_) {
    Bytes bytes(std::min<uint64_t>(wanted_ - sent_, 128 * kKiB));
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = byte_at(stream_, sent_ + i);
    const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return fail(errno);
    is_writable_ = count >= 0;
    sent_ += std::max<ssize_t>(count, 0);
  }
  if (is_writable_ && habits_.shuts_down && sent_ == habits_.total && !std::exchange(has_shut_down_, true))
    ::shutdown(socket_.get(), SHUT_WR);
}

void Peer::read(Time now) {
  static std::array<uint8_t, 64 * kKiB> bytes;
  while (is_readable_) {
    const ssize_t count = ::recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (count < 0 && errno != EAGAIN) return fail(errno);
    has_seen_end_ |= count == 0;
    if (count == 0 && received_ < std::min(habits_.total, habits_.echoed)) return fail(ENODATA);
    is_readable_ = count > 0;
    for (ssize_t i = 0; i < count; ++i) {
      if (bytes[i] != byte_at(stream_, received_++)) return fail(EILSEQ);
    }
    const bool is_answered = habits_.interval != 0s || received_ == wanted_;
    if (count > 0 && is_answered)
      longest_wait_ = std::max(longest_wait_, now - std::exchange(waits_since_, now));
  }
}

}  // namespace ccr::edge
