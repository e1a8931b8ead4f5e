#include "gateway/backlog.h"

#include <sys/socket.h>

#include <array>

namespace ccr::gateway {
namespace {

constexpr size_t kChunkSize = 32 * kKiB;  // a chunk takes no more once it has this much
constexpr size_t kChunksPerSend = 16;
constexpr size_t kKeptCapacity = 4 * kKiB;

}  // namespace

void Backlog::push(ByteView bytes) {
  if (chunks_.empty() || chunks_.back().size() >= kChunkSize) chunks_.emplace_back();
  append(chunks_.back(), bytes);
  size_ += bytes.size();
}

Result<Backlog::Sent> Backlog::send_to(int socket) {
  std::array<iovec, kChunksPerSend> parts;
  const size_t part_count = std::min(chunks_.size(), parts.size());
  size_t offered = 0;
  for (size_t i = 0; i < part_count; ++i) {
    const size_t skip = i == 0 ? sent_of_first_ : 0;
    parts[i] = {chunks_[i].data() + skip, chunks_[i].size() - skip};
    offered += parts[i].iov_len;
  }
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = part_count};
  const ssize_t count = ::sendmsg(socket, &message, MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN) return fail_errno("send");
  const size_t sent = std::max<ssize_t>(count, 0);
  pop(sent);
  return Sent{sent, sent < offered};
}

void Backlog::pop(size_t count) {
  size_ -= count;
  sent_of_first_ += count;
  while (!chunks_.empty() && sent_of_first_ >= chunks_.front().size()) {
    sent_of_first_ -= chunks_.front().size();
    if (chunks_.size() == 1 && chunks_.front().capacity() <= kKeptCapacity) return chunks_.front().clear();
    chunks_.pop_front();
  }
}

}  // namespace ccr::gateway
