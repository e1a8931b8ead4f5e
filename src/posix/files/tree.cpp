#include "posix/files/tree.h"

#include <charconv>
#include <climits>

#include "posix/base/calls.h"
#include "posix/base/setbacks.h"
#include "posix/descriptors/table.h"
#include "posix/files/devices.h"
#include "posix/files/open_file.h"
#include "posix/files/zones.h"

namespace ccr::posix {
namespace {

constexpr int kMostSymbolicLinks = 40;

constinit Lasting<std::shared_ptr<Node>> lasting_top, lasting_working;
constexpr auto &top = lasting_top.value, &working = lasting_working.value;
ino_t last_number;
constinit LoadProgress progress;
mode_t mask = S_IWGRP | S_IWOTH;

Place start_of(int at) {
  if (at == AT_FDCWD) return {.node = working_folder()};
  const OpenFile* const file = as<OpenFile>(file_of(at));
  return file != nullptr ? Place{.node = file->node} : Place{wrong_kind(at, ENOTDIR)};
}

// Takes what it has used off the front. By /proc/self/fd, programs give a name to a file of O_TMPFILE.
Place start_of(int at, String& path) {
  if (path[0] != '/') return start_of(at);
  if (std::shared_ptr<Node> name = find_threads_name(path))
    return path.clear(), Place{.node = std::move(name)};
  if (!path.starts_with(kOwnDescriptors)) return {.node = root().shared_from_this()};
  int fd = -1;
  path.erase(0, std::from_chars(path.data() + kOwnDescriptors.size(), path.data() + path.size(), fd).ptr -
                    path.data());
  if (file_of(fd) == nullptr || (!path.empty() && path[0] != '/')) return {-ENOENT};
  return as<OpenFile>(file_of(fd)) != nullptr ? start_of(fd) : Place{-ENXIO};
}

// Its own, unless that is taken.
long first_position_for(std::string_view name) {
  return static_cast<long>(std::hash<std::string_view>()(name) / 4) + Node::kDotEntries;
}

Place step(const std::shared_ptr<Node>& folder, std::string_view name) {
  if (!folder) return {-ENOENT};
  if (!folder->is_folder()) return {-ENOTDIR};
  if (!folder->allows(S_IXUSR)) return {-EACCES};
  if (name.size() > NAME_MAX) return {-ENAMETOOLONG};
  if (name == ".") return {.node = folder};
  if (name == "..") return {folder->parent.expired() ? -ENOENT : 0, folder->parent.lock()};
  const auto entry = folder->entries.find(name);
  if (entry != folder->entries.end() && !entry->second->packed.empty()) {
    if (const long error = unpack_zone(*entry->second)) return {error};
  }
  return {0, entry != folder->entries.end() ? entry->second : nullptr, folder, String(name)};
}

}  // namespace

Node::Node(mode_t its_mode)
    : mode(its_mode), number(++last_number), accessed(now()), modified(accessed), changed(accessed) {}

// What a program writes as it starts, such as its pid, has nothing of its clients'. And an empty file is a
// lock or a marker, unless it is the last save of a program that has nothing.
void Node::touch() {
  modified = changed = now();
  if (is_zone || is_given) is_zone = is_given = false;
  if (!is_written && S_ISREG(mode) && !runtime::is_starting())
    is_written = contents.size() != 0 || is_asked_to_end();
}

void Node::note_read(size_t end) {
  if (!awaits_load || end <= loaded_to || !runtime::is_starting()) return;
  ++progress.reads;
  loaded_to = end;
  awaits_load = end < contents.size();
  progress.loaded += awaits_load ? 0 : 1;
}

bool Node::holds_a_written_file() const {
  for (const auto& [name, node] : entries) {
    if (node->is_written || node->holds_a_written_file()) return true;
  }
  return false;
}

void Node::describe(struct stat& status) const {
  constexpr size_t kSectorSize = 512;
  status.st_dev = 1;
  status.st_ino = number;
  status.st_mode = mode;
  status.st_nlink = links + (is_folder() && links != 0 ? 1 : 0);
  status.st_size = static_cast<off_t>(contents.size() + target.size());
  status.st_blocks = static_cast<blkcnt_t>(contents.stored_bytes() / kSectorSize);
  status.st_atim = as_timespec(accessed);
  status.st_mtim = as_timespec(modified);
  status.st_ctim = as_timespec(changed);
}

void Node::add(const String& name, const std::shared_ptr<Node>& node) {
  long position = first_position_for(name);
  while (listing.contains(position)) ++position;
  listing.emplace(position, &*entries.emplace(name, node).first);
  node->changed = now();
  node->awaits_name = false;
  if (node->packed.empty()) node->is_zone = false;  // the program has moved or linked it
  ++node->links;
  if (node->is_folder()) {
    node->parent = weak_from_this();
    ++links;
  }
  touch();
}

void Node::remove(const String& name) {
  const auto entry = entries.find(name);
  listing.erase(std::find_if(listing.lower_bound(first_position_for(name)), listing.end(),
                             [&](const auto& listed) { return listed.second == &*entry; }));
  entry->second->changed = now();
  --entry->second->links;
  if (entry->second->is_folder()) --links;
  entries.erase(entry);
  touch();
}

Place locate(int at, const char* path, Follow follow) {
  if (path == nullptr) return {-EFAULT};
  if (::strnlen(path, PATH_MAX) == PATH_MAX) return {-ENAMETOOLONG};
  if (*path == '\0') return {-ENOENT};
  String rest(path);
  Place place = start_of(at, rest);
  for (size_t begin = 0, links = 0; place.error == 0;) {
    begin = rest.find_first_not_of('/', begin);
    if (begin == String::npos) break;
    const size_t end = std::min(rest.find('/', begin), rest.size());
    place = step(place.node, std::string_view(rest).substr(begin, end - begin));
    begin = end;
    const bool stops = follow == Follow::kNeverLast ? rest.find_first_not_of('/', end) == String::npos
                                                    : follow == Follow::kAllButLast && end == rest.size();
    if (!place.node || !S_ISLNK(place.node->mode) || stops) continue;
    if (++links > kMostSymbolicLinks) return {-ELOOP};
    rest.replace(0, std::exchange(begin, 0), place.node->target);
    place = {.node = rest[0] == '/' ? root().shared_from_this() : place.folder};
  }
  place.ends_with_slash = rest.ends_with('/');
  if (place.ends_with_slash && place.node && !place.node->is_folder()) return {-ENOTDIR};
  return place;
}

Place find_node(int at, const char* path, int flags) {
  if ((flags & AT_EMPTY_PATH) != 0 && (path == nullptr || *path == '\0')) return start_of(at);
  Place place = locate(at, path, (flags & AT_SYMLINK_NOFOLLOW) != 0 ? Follow::kAllButLast : Follow::kAll);
  if (place.error == 0 && !place.node) place.error = -ENOENT;
  return place;
}

Place find_name(int at, const char* path) {
  Place place = locate(at, path, Follow::kNeverLast);
  return place.error == 0 && !place.node ? Place{-ENOENT} : place;
}

long check_free(const Place& place, bool for_folder) {
  if (place.error != 0) return place.error;
  if (place.node) return -EEXIST;
  if (place.folder->links == 0 || (place.ends_with_slash && !for_folder)) return -ENOENT;
  if (!place.folder->allows(S_IWUSR)) return -EACCES;
  return has_room() ? 0 : refuse(ENOSPC, Reason::kFilesFull);
}

long create_node(Place& place, mode_t mode) {
  if (const long result = check_free(place, S_ISDIR(mode))) return result;
  place.node = make<Node>(S_ISLNK(mode) ? mode : mode & ~mask);
  place.node->touch();
  place.folder->add(place.name, place.node);
  return 0;
}

String path_of(std::shared_ptr<Node> folder) {
  String path;
  for (; folder.get() != &root(); folder = folder->parent.lock()) {
    const auto& entries = folder->parent.lock()->entries;
    path.insert(
        0, "/" + std::ranges::find(entries, folder, [](const auto& entry) { return entry.second; })->first);
  }
  return path;
}

LoadProgress& load_progress() { return progress; }

Node& root() {
  if (!top) {
    top = make<Node>(S_IFDIR | (ACCESSPERMS & ~mask));
    top->parent = top;
    top->links = 1;
  }
  return *top;
}

std::shared_ptr<Node>& working_folder() {
  if (!working) working = root().shared_from_this();
  return working;
}

mode_t& creation_mask() { return mask; }

}  // namespace ccr::posix
