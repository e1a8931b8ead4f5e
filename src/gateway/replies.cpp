#include "gateway/replies.h"

#include <algorithm>
#include <array>
#include <utility>

namespace ccr::gateway {
namespace {

constexpr size_t kPartsPerSend = 16;
constexpr size_t kJoinedBelow = 2 * kKiB;  // copying costs less than another part does in the kernel
constexpr size_t kLeastSharedBytes = 256;

}  // namespace

void Replies::add(Chain& chain, ByteView bytes) {
  const auto index = static_cast<uint32_t>(parts_.size());
  const bool is_shared =
      bytes.size() >= kLeastSharedBytes && index > 0 && parts_.back().bytes.data() == bytes.data();
  if (is_shared) parts_.back().is_shared = true;
  parts_.push_back({bytes, kNone, is_shared});
  (chain.first == kNone ? chain.first : parts_[chain.last].next) = index;
  chain.last = index;
}

Result<Sent> Replies::send(Chain& chain, int socket) {
  if (chain.first == kNone) return Sent{};
  std::array<iovec, kPartsPerSend> offer;
  size_t count = 0;
  size_t joined = 0;
  bool joining = false;
  for (uint32_t at = chain.first; at != kNone && count < offer.size(); at = parts_[at].next) {
    const ByteView bytes = parts_[at].bytes;
    if (chain.first == chain.last || bytes.size() >= kJoinedBelow) {
      offer[count++] = {const_cast<uint8_t*>(bytes.data()), bytes.size()};
      joining = false;
      continue;
    }
    if (bytes.size() > joined_.size() - joined) break;
    if (!std::exchange(joining, true)) offer[count++] = {joined_.data() + joined, 0};
    std::copy_n(bytes.data(), bytes.size(), joined_.data() + joined);
    joined += bytes.size();
    offer[count - 1].iov_len += bytes.size();
  }

  const Sent sent = CCR_TRY(send_parts(socket, std::span(offer).first(count)));
  size_t left = sent.bytes;
  for (; chain.first != kNone && left >= parts_[chain.first].bytes.size();
       chain.first = parts_[chain.first].next)
    left -= parts_[chain.first].bytes.size();
  if (left > 0) {
    parts_[chain.first].bytes = parts_[chain.first].bytes.subspan(left);
    parts_[chain.first].is_shared = false;
  }
  return sent;
}

size_t Replies::size(const Chain& chain) const {
  size_t size = 0;
  for (uint32_t at = chain.first; at != kNone; at = parts_[at].next) size += parts_[at].bytes.size();
  return size;
}

void Replies::move_to(Chain& chain, Backlog& backlog) {
  for (; chain.first != kNone; chain.first = parts_[chain.first].next) {
    const Part& part = parts_[chain.first];
    if (!part.is_shared) {
      backlog.push(part.bytes);
      continue;
    }
    Blob& copy = copies_[part.bytes.data()];
    if (copy.empty()) copy = Blob::copy_of(part.bytes);
    backlog.push_shared(copy);
  }
}

void Replies::clear() {
  kept_.clear();
  parts_.clear();
  if (!copies_.empty()) copies_.clear();
}

}  // namespace ccr::gateway
