// The system calls that open, add, move and remove names.
#include <sys/mman.h>

#include <cstdio>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/files/open_file.h"

namespace ccr::posix {
namespace {

using Name = const char*;

long open_node(const std::shared_ptr<Node>& node, int flags) {
  std::shared_ptr<File> file = node->open_device != nullptr ? node->open_device(node) : make<OpenFile>(node);
  file->flags = flags & (O_ACCMODE | O_APPEND | O_PATH | O_SYNC);
  return install(std::move(file), flags);
}

long check_opening(const Node& node, int flags) {
  const bool writes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0;
  if ((flags & O_DIRECTORY) != 0 && !node.is_folder()) return -ENOTDIR;
  if ((flags & O_PATH) != 0) return 0;
  if (S_ISLNK(node.mode)) return -ELOOP;
  if (S_ISSOCK(node.mode)) return -ENXIO;
  if (node.is_folder() && (writes || (flags & O_CREAT) != 0)) return -EISDIR;
  return node.allows(((flags & O_ACCMODE) != O_WRONLY ? S_IRUSR : 0) | (writes ? S_IWUSR : 0)) ? 0 : -EACCES;
}

long open_at(int at, Name path, int flags, mode_t mode) {
  if (const long result = check_room_for_descriptor()) return result;
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_CLOEXEC | O_DIRECTORY | O_NOFOLLOW;
  const bool creates = (flags & O_CREAT) != 0, must_be_new = creates && (flags & O_EXCL) != 0;
  Place place =
      locate(at, path, must_be_new || (flags & O_NOFOLLOW) != 0 ? Follow::kAllButLast : Follow::kAll);
  if (place.error != 0) return place.error;
  mode = S_IFREG | (mode & ALLPERMS);
  if (!place.node || must_be_new) {
    if (!creates) return -ENOENT;
    const long result = place.ends_with_slash ? -EISDIR : create_node(place, mode);
    return result != 0 ? result : open_node(place.node, flags);
  }
  if ((flags & O_TMPFILE) == O_TMPFILE && place.node->is_folder()) {
    const auto nameless = make<Node>(mode & ~creation_mask());
    nameless->awaits_name = (flags & O_EXCL) == 0;
    return open_node(nameless, flags);
  }
  if (const long result = check_opening(*place.node, flags)) return result;
  if ((flags & O_TRUNC) != 0) resize_file(*place.node, 0);
  return open_node(place.node, flags);
}

long open_nameless(Name /*label*/, unsigned flags) {
  if ((flags & ~MFD_CLOEXEC) != 0) return refuse_variant(EINVAL, flags);
  return open_node(make<Node>(S_IFREG | ACCESSPERMS), O_RDWR | (flags != 0 ? O_CLOEXEC : 0));
}

long make_folder(int at, Name path, mode_t mode) {
  Place place = locate(at, path, Follow::kNeverLast);
  return create_node(place, S_IFDIR | (mode & ALLPERMS));
}

long make_symbolic_link(Name target, int at, Name path) {
  if (*target == '\0') return -ENOENT;
  Place place = locate(at, path, Follow::kNeverLast);
  const long result = create_node(place, S_IFLNK | ACCESSPERMS);
  if (result == 0) place.node->target = target;
  return result;
}

long make_link(int from_at, Name from, int at, Name path, int flags) {
  const Place source =
      find_node(from_at, from, flags | ((flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW));
  if (source.error != 0) return source.error;
  const Place place = locate(at, path, Follow::kNeverLast);
  if (const long result = check_free(place, false)) return result;
  if (source.node->is_folder()) return -EPERM;
  if (source.node->links == 0 && !source.node->awaits_name) return -ENOENT;
  place.folder->add(place.name, source.node);
  return 0;
}

long read_link(int at, Name path, char* to, size_t room) {
  if (path != nullptr && std::string_view(path).starts_with(kOwnDescriptors))
    return refuse(ENOENT, Reason::kMissingCall);
  const Place place = find_node(at, path, AT_SYMLINK_NOFOLLOW);
  if (place.error != 0) return place.error;
  return S_ISLNK(place.node->mode) ? static_cast<long>(place.node->target.copy(to, room)) : -EINVAL;
}

long check_removal(const Place& place, bool as_folder) {
  if (place.node->is_folder() != as_folder) return as_folder ? -ENOTDIR : -EISDIR;
  if (!place.folder) return -EINVAL;
  if (!place.node->entries.empty()) return -ENOTEMPTY;
  return place.folder->allows(S_IWUSR) ? 0 : -EACCES;
}

long remove_at(int at, Name path, int flags) {
  const Place place = find_name(at, path);
  const long result = place.error != 0 ? place.error : check_removal(place, (flags & AT_REMOVEDIR) != 0);
  if (result == 0) place.folder->remove(place.name);
  return result;
}

bool is_within(std::shared_ptr<Node> folder, const Node& outer) {
  while (folder && folder.get() != &outer && folder.get() != &root()) folder = folder->parent.lock();
  return folder.get() == &outer;
}

long rename_at(int from_at, Name from, int to_at, Name to, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return refuse_variant(EINVAL, flags);
  const Place source = find_name(from_at, from), target = locate(to_at, to, Follow::kNeverLast);
  if (source.error != 0 || target.error != 0) return source.error != 0 ? source.error : target.error;
  if (!source.folder || !target.folder) return -EBUSY;
  if (target.node && flags != 0) return -EEXIST;
  if (source.node == target.node) return 0;
  if (is_within(target.folder, *source.node)) return -EINVAL;
  if (target.ends_with_slash && !source.node->is_folder()) return -ENOTDIR;
  if (!source.folder->allows(S_IWUSR)) return -EACCES;
  if (const long result = target.node ? check_removal(target, source.node->is_folder())
                                      : check_free(target, source.node->is_folder()))
    return result;
  if (target.node) target.folder->remove(target.name);
  source.folder->remove(source.name);
  target.folder->add(target.name, source.node);
  return 0;
}

long enter_folder(const Place& place) {
  if (place.error != 0) return place.error;
  if (!place.node->is_folder()) return -ENOTDIR;
  if (!place.node->allows(S_IXUSR)) return -EACCES;
  working_folder() = place.node;
  return 0;
}

long tell_working_folder(char* to, size_t room) {
  if (working_folder()->links == 0) return -ENOENT;
  String path = path_of(working_folder());
  if (path.empty()) path.push_back('/');
  if (path.size() >= room) return -ERANGE;
  std::memcpy(to, path.c_str(), path.size() + 1);
  return std::ssize(path) + 1;
}

}  // namespace

void define_path_calls() {
  define(SYS_openat, open_at);
  define(SYS_open, [](Name path, int flags, mode_t mode) { return open_at(AT_FDCWD, path, flags, mode); });
  define(SYS_creat,
         [](Name path, mode_t mode) { return open_at(AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode); });
  define(SYS_memfd_create, open_nameless);
  define(SYS_mkdirat, make_folder);
  define(SYS_mkdir, [](Name path, mode_t mode) { return make_folder(AT_FDCWD, path, mode); });
  define(SYS_symlinkat, make_symbolic_link);
  define(SYS_symlink, [](Name target, Name path) { return make_symbolic_link(target, AT_FDCWD, path); });
  define(SYS_linkat, make_link);
  define(SYS_link, [](Name from, Name path) { return make_link(AT_FDCWD, from, AT_FDCWD, path, 0); });
  define(SYS_readlinkat, read_link);
  define(SYS_readlink, [](Name path, char* to, size_t room) { return read_link(AT_FDCWD, path, to, room); });
  define(SYS_unlinkat, remove_at);
  define(SYS_unlink, [](Name path) { return remove_at(AT_FDCWD, path, 0); });
  define(SYS_rmdir, [](Name path) { return remove_at(AT_FDCWD, path, AT_REMOVEDIR); });
  define(SYS_renameat2, rename_at);
  define(SYS_renameat,
         [](int from_at, Name from, int to_at, Name to) { return rename_at(from_at, from, to_at, to, 0); });
  define(SYS_rename, [](Name from, Name to) { return rename_at(AT_FDCWD, from, AT_FDCWD, to, 0); });
  define(SYS_chdir, [](Name path) { return enter_folder(find_node(AT_FDCWD, path)); });
  define(SYS_fchdir, [](int fd) { return enter_folder(find_node(fd, "", AT_EMPTY_PATH)); });
  define(SYS_getcwd, tell_working_folder);
}

}  // namespace ccr::posix
