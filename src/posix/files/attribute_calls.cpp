// The system calls that read or change what is known of a file.
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <climits>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/files/open_file.h"

namespace ccr::posix {
namespace {

using Name = const char*;
using Status = struct stat;
using DiskStatus = struct statfs;

template <typename Use>
long with_node(int at, Name path, int flags, Use use) {
  const Place place = find_node(at, path, flags);
  return place.error != 0 ? place.error : use(*place.node);
}

long describe(const auto& file_or_node, Status* status) {
  *status = {.st_ino = reinterpret_cast<uintptr_t>(&file_or_node),
             .st_nlink = 1,
             .st_uid = kUserId,
             .st_gid = kUserId,
             .st_blksize = kPageSize};
  file_or_node.describe(*status);
  return 0;
}

long describe_open(int fd, Status* status) {
  return file_of(fd) != nullptr ? describe(*file_of(fd), status) : -EBADF;
}

long describe_at(int at, Name path, Status* status, int flags) {
  if ((flags & AT_EMPTY_PATH) != 0 && *path == '\0' && at != AT_FDCWD) return describe_open(at, status);
  return with_node(at, path, flags, [=](const Node& node) { return describe(node, status); });
}

long check_access(int at, Name path, int wanted, int flags) {
  constexpr int kOwnersShift = 6;
  if ((wanted & ~(R_OK | W_OK | X_OK)) != 0) return -EINVAL;
  return with_node(at, path, flags,
                   [=](const Node& node) { return node.allows(wanted << kOwnersShift) ? 0 : -EACCES; });
}

long change_mode(int at, Name path, mode_t mode, int flags) {
  return with_node(at, path, flags, [=](Node& node) {
    node.mode = (node.mode & S_IFMT) | (mode & ALLPERMS);
    node.changed = now();
    return 0;
  });
}

long change_owner(int at, Name path, unsigned user, unsigned group, int flags) {
  const auto stays = [](unsigned id) { return id == kUserId || id == UINT_MAX; };
  return with_node(at, path, flags, [=](const Node&) { return stays(user) && stays(group) ? 0 : -EPERM; });
}

long change_times(int at, Name path, const timespec* times, int flags) {
  for (const timespec& wish : std::span(times, times != nullptr ? 2 : 0)) {
    if (wish.tv_nsec != UTIME_NOW && wish.tv_nsec != UTIME_OMIT && !is_valid({0, wish.tv_nsec}))
      return -EINVAL;
  }
  return with_node(at, path, flags | (path == nullptr ? AT_EMPTY_PATH : 0), [=](Node& node) {
    node.changed = now();
    for (size_t index = 0; Moment* const time : {&node.accessed, &node.modified}) {
      const timespec wish = times != nullptr ? times[index++] : timespec{0, UTIME_NOW};
      if (wish.tv_nsec != UTIME_OMIT) *time = wish.tv_nsec == UTIME_NOW ? node.changed : length_of(wish);
    }
    return 0;
  });
}

long cut_by_name(Name path, long size) {
  return with_node(AT_FDCWD, path, 0,
                   [=](Node& node) { return node.allows(S_IWUSR) ? resize_file(node, size) : -EACCES; });
}

long describe_disk(int at, Name path, int flags, DiskStatus* status) {
  return with_node(at, path, flags, [=](const Node&) {
    const size_t free = Contents::room() / kPageSize;
    *status = {.f_type = TMPFS_MAGIC,
               .f_bsize = kPageSize,
               .f_blocks = Contents::capacity() / kPageSize,
               .f_bfree = free,
               .f_bavail = free,
               .f_namelen = NAME_MAX,
               .f_frsize = kPageSize};
    return 0;
  });
}

}  // namespace

void define_attribute_calls() {
  define(SYS_fstat, describe_open);
  define(SYS_newfstatat, describe_at);
  define(SYS_stat, [](Name path, Status* status) { return describe_at(AT_FDCWD, path, status, 0); });
  define(SYS_lstat,
         [](Name path, Status* status) { return describe_at(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW); });
  define(SYS_faccessat2, check_access);
  define(SYS_faccessat, [](int at, Name path, int wanted) { return check_access(at, path, wanted, 0); });
  define(SYS_access, [](Name path, int wanted) { return check_access(AT_FDCWD, path, wanted, 0); });
  define(SYS_fchmodat, [](int at, Name path, mode_t mode) { return change_mode(at, path, mode, 0); });
  define(SYS_chmod, [](Name path, mode_t mode) { return change_mode(AT_FDCWD, path, mode, 0); });
  define(SYS_fchmod, [](int fd, mode_t mode) { return change_mode(fd, "", mode, AT_EMPTY_PATH); });
  define(SYS_fchownat, change_owner);
  define(SYS_chown,
         [](Name path, uid_t user, gid_t group) { return change_owner(AT_FDCWD, path, user, group, 0); });
  define(SYS_lchown, [](Name path, uid_t user, gid_t group) {
    return change_owner(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
  });
  define(SYS_fchown,
         [](int fd, uid_t user, gid_t group) { return change_owner(fd, "", user, group, AT_EMPTY_PATH); });
  define(SYS_utimensat, change_times);
  define(SYS_truncate, cut_by_name);
  define(SYS_statfs, [](Name path, DiskStatus* status) { return describe_disk(AT_FDCWD, path, 0, status); });
  define(SYS_fstatfs,
         [](int fd, DiskStatus* status) { return describe_disk(fd, "", AT_EMPTY_PATH, status); });
  define(SYS_umask, [](mode_t mask) { return std::exchange(creation_mask(), mask & ACCESSPERMS); });
}

}  // namespace ccr::posix
