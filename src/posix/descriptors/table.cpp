#include "posix/descriptors/table.h"

#include <linux/close_range.h>
#include <sys/ioctl.h>

#include "posix/base/calls.h"
#include "posix/sockets/pipe.h"
#include "posix/threads/requests.h"

namespace ccr::posix {
namespace {

constinit Lasting<Descriptors> lasting_descriptors;
constexpr auto& table = lasting_descriptors.value.table;
constexpr auto& lowest_free = lasting_descriptors.value.lowest_free;
size_t limit = kMaxDescriptors;

long find_free(size_t lowest) {
  while (lowest_free < table.size() && table[lowest_free].file) ++lowest_free;
  size_t fd = std::max(lowest, lowest_free);
  while (fd < table.size() && table[fd].file) ++fd;
  if (fd >= limit) return refuse(EMFILE, Reason::kNoDescriptor);
  return has_room() ? static_cast<long>(fd) : refuse(ENOMEM, Reason::kMemory);
}

long place(long fd, std::shared_ptr<File> file, int flags) {
  if (fd < 0) return fd;
  if (static_cast<size_t>(fd) >= table.size()) table.resize(fd + 1);
  table[fd] = {std::move(file), (flags & O_CLOEXEC) != 0};
  return fd;
}

long close_one(int fd) {
  if (file_of(fd) == nullptr) return -EBADF;
  lowest_free = std::min<size_t>(lowest_free, fd);
  table[fd].file.reset();
  return 0;
}

long close_many(unsigned first, unsigned last, int flags) {
  if (first > last) return -EINVAL;
  for (size_t fd = first; fd <= last && fd < table.size(); ++fd) {
    table[fd].closes_on_exec = true;
    if ((flags & CLOSE_RANGE_CLOEXEC) == 0) close_one(static_cast<int>(fd));
  }
  return 0;
}

long duplicate_to(int fd, unsigned target, int flags) {
  if (file_of(fd) == nullptr || target >= limit) return -EBADF;
  if (static_cast<unsigned>(fd) == target || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  return place(target, table[fd].file, flags);
}

long check_lock(const File& file, int kind) {
  if (kind != F_RDLCK && kind != F_WRLCK) return kind == F_UNLCK ? 0 : -EINVAL;
  return (kind == F_RDLCK ? file.may_read() : file.may_write()) ? 0 : -EBADF;
}

long control(int fd, int command, long argument) {
  constexpr int kChangeable = O_NONBLOCK | O_APPEND;
  File* const file = file_of(fd);
  if (file == nullptr) return -EBADF;
  const auto number = static_cast<unsigned>(argument);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (number >= limit) return -EINVAL;
      return place(find_free(number), table[fd].file, command == F_DUPFD ? 0 : O_CLOEXEC);
    case F_GETFD:
      return table[fd].closes_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      table[fd].closes_on_exec = (number & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return file->flags;
    case F_SETFL:
      if ((number & O_ASYNC) != 0) return refuse_variant(EINVAL, O_ASYNC);
      file->flags = (file->flags & ~kChangeable) | (number & kChangeable);
      return 0;
    case F_GETLK:  // these locks keep out only other processes
      reinterpret_cast<struct flock*>(argument)->l_type = F_UNLCK;
      return 0;
    case F_SETLK:
    case F_SETLKW:
      return check_lock(*file, reinterpret_cast<struct flock*>(argument)->l_type);
    case F_GETPIPE_SZ:
      return file->kind == File::Kind::kPipe ? static_cast<long>(Pipe::kPipeCapacity) : -EBADF;
    default:
      return refuse_variant(EINVAL, command);
  }
}

long control_device(int fd, unsigned request, int* argument) {
  const File* const file = file_of(fd);
  if (file == nullptr) return -EBADF;
  switch (request) {
    case FIONBIO:
      return control(fd, F_SETFL, (file->flags & ~O_NONBLOCK) | (*argument != 0 ? O_NONBLOCK : 0));
    case FIOCLEX:
    case FIONCLEX:
      return control(fd, F_SETFD, request == FIOCLEX ? FD_CLOEXEC : 0);
    case FIONREAD:
      note_look(Look::kAtOneFile);
      if (file->unread() < 0) return file->unread();
      *argument = static_cast<int>(std::min<long>(file->unread(), INT32_MAX));
      return 0;
    case TCGETS:
    case TIOCGWINSZ:
      return -ENOTTY;
    default:
      return refuse_variant(ENOTTY, request);
  }
}

}  // namespace

Descriptors& descriptors() { return lasting_descriptors.value; }

File* file_of(int fd) { return static_cast<size_t>(fd) < table.size() ? table[fd].file.get() : nullptr; }

long check_room_for_descriptor() { return std::min(find_free(0), 0L); }

long install(std::shared_ptr<File> file, int flags) {
  file->flags |= flags & O_NONBLOCK;
  return place(find_free(0), std::move(file), flags);
}

long install_pair(std::shared_ptr<File> first, std::shared_ptr<File> second, int flags, int* fds) {
  const auto one = static_cast<int>(install(std::move(first), flags));
  const auto other = one < 0 ? one : static_cast<int>(install(std::move(second), flags));
  if (other < 0) {
    close_one(one);
    return other;
  }
  fds[0] = one;
  fds[1] = other;
  return 0;
}

void limit_descriptors(size_t count) { limit = count; }
size_t descriptor_count() { return table.size(); }

void define_descriptor_calls() {
  define(SYS_close, close_one);
  define(SYS_close_range, close_many);
  define(SYS_dup, [](int fd) { return control(fd, F_DUPFD, 0); });
  define(SYS_dup2,
         [](int fd, int target) { return fd == target && file_of(fd) ? fd : duplicate_to(fd, target, 0); });
  define(SYS_dup3, duplicate_to);
  define(SYS_fcntl, control);
  define(SYS_ioctl, control_device);
}

}  // namespace ccr::posix
