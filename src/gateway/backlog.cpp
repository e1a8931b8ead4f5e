#include "gateway/backlog.h"

#include <sys/socket.h>

#include <array>
#include <ranges>
#include <utility>

namespace ccr::gateway {
namespace {

constexpr size_t kChunkSize = 32 * kKiB;  // a chunk takes no more once it has this much
constexpr size_t kChunksPerSend = 16;
constexpr size_t kKeptCapacity = 4 * kKiB;

}  // namespace

void Backlog::push(ByteView bytes) {
  if (last_.size() >= kChunkSize) full_.push_back(std::exchange(last_, {}));
  append(last_, bytes);
  size_ += bytes.size();
}

Result<Backlog::Sent> Backlog::send_to(int socket) {
  std::array<iovec, kChunksPerSend> parts;
  size_t part_count = 0;
  size_t offered = 0;
  const auto offer = [&](Bytes& chunk) {
    const size_t skip = part_count == 0 ? sent_of_first_ : 0;
    parts[part_count++] = {chunk.data() + skip, chunk.size() - skip};
    offered += chunk.size() - skip;
  };
  for (Bytes& chunk : full_ | std::views::take(parts.size())) offer(chunk);
  if (part_count < parts.size()) offer(last_);

  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = part_count};
  const ssize_t count = part_count == 1 ? ::send(socket, parts[0].iov_base, offered, MSG_NOSIGNAL)
                                        : ::sendmsg(socket, &message, MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN) return fail_errno("send");
  const size_t sent = std::max<ssize_t>(count, 0);
  pop(sent);
  return Sent{sent, sent < offered};
}

void Backlog::pop(size_t count) {
  size_ -= count;
  sent_of_first_ += count;
  for (; !full_.empty() && sent_of_first_ >= full_.front().size(); full_.pop_front()) {
    sent_of_first_ -= full_.front().size();
  }
  if (size_ > 0) return;
  sent_of_first_ = 0;
  last_.clear();
  if (last_.capacity() > kKeptCapacity) last_.shrink_to_fit();
}

}  // namespace ccr::gateway
