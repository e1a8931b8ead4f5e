#include "protocol/tcp/strangers.h"

#include <bit>

namespace ccr::protocol::tcp {
namespace {

constexpr size_t kMaxUnprovenHalfOpen = 1024;
constexpr size_t kMaxProven = 4096;
constexpr size_t kMaxWaitingResets = 256;

}  // namespace

uint32_t Strangers::cookie_of(const Tuple& tuple) const {
  const auto peer = std::bit_cast<std::array<uint32_t, 4>>(tuple.peer.bytes);
  return tcp::cookie_of(&key_, peer.data(), tuple.peer_port, tuple.own_port);
}

bool Strangers::admit(const Segment& syn, size_t most_connections) {
  if (commons_.half_open <= std::min(kMaxUnprovenHalfOpen, most_connections / 4)) return true;
  if (proven_.contains(syn.tuple)) return true;
  ++commons_.counters.challenged;
  commons_.kernel.send({syn.tuple, challenge_of(cookie_of(syn.tuple), syn.header.seq)},
                       Kernel::Recipient::kStranger);
  return false;
}

void Strangers::refuse(const Segment& segment) {
  const Header& header = segment.header;
  if ((header.flags & kRst) != 0) {
    if (!answers_challenge(cookie_of(segment.tuple), header.seq) || !proven_.insert(segment.tuple).second)
      return;
    proven_in_order_.push_back(segment.tuple);
    if (proven_in_order_.size() <= kMaxProven) return;
    proven_.erase(proven_in_order_.front());
    return proven_in_order_.pop_front();
  }
  if (waiting_ == kMaxWaitingResets) return;
  ++waiting_;
  const uint32_t end = header.seq + header.length + ((header.flags & kSyn) != 0) + (header.flags & kFin);
  const bool has_ack = (header.flags & kAck) != 0;  // RFC 9293, 3.10.7.1
  resets_.push_back({segment.tuple, has_ack ? Header{.seq = header.ack, .flags = kRst}
                                            : Header{.ack = end, .flags = kRst | kAck}});
  commons_.want_commit(Commons::kSoon);
}

std::vector<Segment> Strangers::take_resets() { return std::exchange(resets_, {}); }

}  // namespace ccr::protocol::tcp
