#include "gateway/backlog.h"

#include <sys/socket.h>

#include <array>
#include <utility>

namespace ccr::gateway {
namespace {

constexpr size_t kChunkSize = 32 * kKiB;  // a chunk takes no more once it has this much
constexpr size_t kChunksPerSend = 256;
constexpr size_t kBytesPerSend = 256 * kKiB;  // no further chunk is offered

}  // namespace

Result<Sent> send_parts(int socket, std::span<iovec> parts) {
  size_t offered = 0;
  for (const iovec& part : parts) offered += part.iov_len;
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t count = parts.size() == 1 ? ::send(socket, parts[0].iov_base, offered, MSG_NOSIGNAL)
                                          : ::sendmsg(socket, &message, MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN) return fail_errno("send");
  const size_t sent = std::max<ssize_t>(count, 0);
  return Sent{sent, sent < offered};
}

void Backlog::push(ByteView bytes) {
  if (last_.size() >= kChunkSize) seal_last();
  append(last_, bytes);
  size_ += bytes.size();
}

void Backlog::push_shared(Blob bytes) {
  seal_last();
  size_ += bytes.size();
  full_.push_back(std::move(bytes));
}

void Backlog::seal_last() {
  if (!last_.empty()) full_.emplace_back(std::exchange(last_, {}));
}

std::vector<Blob> Backlog::contents() {
  seal_last();
  std::vector<Blob> chunks(full_.begin(), full_.end());
  if (!chunks.empty()) chunks[0] = chunks[0].slice(chunks[0].view().subspan(sent_of_first_));
  return chunks;
}

Result<Sent> Backlog::send_to(int socket) {
  std::array<iovec, kChunksPerSend> parts;
  size_t part_count = 0;
  size_t offered = 0;
  const auto has_room = [&] { return part_count < parts.size() && offered < kBytesPerSend; };
  const auto offer = [&](ByteView chunk) {
    const size_t skip = part_count == 0 ? sent_of_first_ : 0;
    parts[part_count++] = {const_cast<uint8_t*>(chunk.data()) + skip, chunk.size() - skip};
    offered += chunk.size() - skip;
  };
  for (auto chunk = full_.begin(); chunk != full_.end() && has_room(); ++chunk) offer(chunk->view());
  if (has_room()) offer(last_);
  const Sent sent = CCR_TRY(send_parts(socket, std::span(parts).first(part_count)));
  pop(sent.bytes);
  return sent;
}

void Backlog::pop(size_t count) {
  size_ -= count;
  sent_of_first_ += count;
  for (; !full_.empty() && sent_of_first_ >= full_.front().size(); full_.pop_front()) {
    sent_of_first_ -= full_.front().size();
  }
  if (size_ > 0) return;
  sent_of_first_ = 0;
  last_ = Bytes();
}

}  // namespace ccr::gateway
