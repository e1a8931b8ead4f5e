#include "posix/descriptors/transfer.h"

#include <sys/socket.h>

#include <climits>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/sockets/datagrams.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

// The waits of one call. It keeps the file, which another thread may close meanwhile.
class Patience {
 public:
  Patience(File& file, int flags) : file_(file), waits_(file.is_blocking() && (flags & MSG_DONTWAIT) == 0) {}

  // 0 to try again.
  long wait(uint32_t events, Duration limit) {
    if (!waits_) return -EAGAIN;
    if (!held_) {
      held_ = file_.shared_from_this();
      deadline_ = deadline_of(limit);
    }
    const long result = file_.wait(events, deadline_);
    return result == -ETIMEDOUT ? -EAGAIN : result;
  }

 private:
  File& file_;
  bool waits_;
  std::shared_ptr<File> held_;
  Moment deadline_{};
};

long conclude(size_t total, long last_result) {
  if (total == 0 && last_result == -EAGAIN) note_fruitless_call();
  if (total == 0) return last_result;
  note_progress();
  return static_cast<long>(total);
}

// A pipe never mixes up to PIPE_BUF bytes with another writer's, however many parts they come in.
[[gnu::noinline]] std::optional<long> write_as_one(File& pipe, Parts parts) {
  const size_t size = size_of(parts);
  if (size > PIPE_BUF) return std::nullopt;
  String joined;
  for (const iovec& part : parts) joined += as_text(buffer_of(part));
  const iovec whole{joined.data(), size};
  return write_to(&pipe, {&whole, 1});
}

// An eventfd and its kin give whole records, however the room for them is cut up.
[[gnu::noinline]] long read_as_one(File& file, Parts parts) {
  Vector<uint8_t> joined(std::min(size_of(parts), kPageSize));
  const long result = read_from(&file, {{iovec{joined.data(), joined.size()}}});
  ByteView rest = ByteView(joined).first(std::max(result, 0L));
  for (const iovec& part : parts) {
    const size_t size = std::min(rest.size(), part.iov_len);
    std::ranges::copy(rest.first(size), buffer_of(part).begin());
    rest = rest.subspan(size);
  }
  return result;
}

long write_once(File& file, ByteView bytes, int flags) {
  const long result = file.write(bytes);
  if (result == -EPIPE && (flags & MSG_NOSIGNAL) == 0 && file.raises_sigpipe())
    send_signal(make_signal(SIGPIPE, SI_USER), &current_thread());
  return result;
}

}  // namespace

size_t size_of(Parts parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  return size;
}

long read_from(File* file, Parts parts, int flags) {
  if (file == nullptr || !file->may_read()) return -EBADF;
  if (parts.size() > IOV_MAX) return -EINVAL;
  if (parts.size() > 1 && file->kind <= File::Kind::kSignals) return read_as_one(*file, parts);
  Patience patience(*file, flags);
  const bool wants_all = (flags & MSG_WAITALL) != 0;
  size_t total = 0;
  for (const iovec& part : parts) {
    for (Buffer room = buffer_of(part); !room.empty();) {
      // A reset is told once, so it waits for the next call.
      if (total != 0 && file->unread() == 0 && (file->events() & POLLERR) != 0) return conclude(total, 0);
      long result = file->read(room, (flags & MSG_PEEK) != 0 ? Peek(total) : std::nullopt);
      if (result == -EAGAIN && (total == 0 || wants_all)) {
        result = patience.wait(kReadable, file->read_limit);
        if (result == 0) continue;
      }
      if (result <= 0) return conclude(total, result);
      total += result;
      room = room.subspan(result);
      if (!room.empty() && !wants_all) return conclude(total, 0);
    }
  }
  return conclude(total, 0);
}

long write_to(File* file, Parts parts, int flags) {
  if (file == nullptr || !file->may_write()) return -EBADF;
  if (parts.size() > IOV_MAX) return -EINVAL;
  if (file->kind == File::Kind::kPipe && parts.size() > 1) {
    if (const std::optional<long> result = write_as_one(*file, parts)) return *result;
  }
  if (Socket* const socket = as<Socket>(file); socket != nullptr && socket->is_udp)
    return send_datagram(*socket, parts, socket->peer);
  if (file->kind == File::Kind::kSocket && parts.size() == 1 && parts[0].iov_len == 0) {
    const long result = write_once(*file, {}, flags);
    return result == -EAGAIN ? 0 : result;
  }
  Patience patience(*file, flags);
  size_t total = 0;
  for (const iovec& part : parts) {
    for (ByteView rest = buffer_of(part); !rest.empty();) {
      long result = write_once(*file, rest, flags);
      if (result == -EAGAIN) result = patience.wait(kWritable, file->write_limit);
      if (result < 0) return conclude(total, result);
      total += result;
      rest = rest.subspan(result);
    }
  }
  return conclude(total, 0);
}

void define_transfer_calls() {
  constexpr auto kRestarts = AfterSignal::kRestarts;
  define(
      SYS_read, [](int fd, void* to, size_t size) { return read_from(file_of(fd), {{iovec{to, size}}}); },
      kRestarts);
  define(
      SYS_write, [](int fd, void* from, size_t size) { return write_to(file_of(fd), {{iovec{from, size}}}); },
      kRestarts);
  define(
      SYS_readv, [](int fd, iovec* parts, unsigned count) { return read_from(file_of(fd), {parts, count}); },
      kRestarts);
  define(
      SYS_writev, [](int fd, iovec* parts, unsigned count) { return write_to(file_of(fd), {parts, count}); },
      kRestarts);
}

}  // namespace ccr::posix
