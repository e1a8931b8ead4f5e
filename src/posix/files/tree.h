// The program's files and folders, all of which are state, and how a path leads to one.
#pragma once

#include "posix/descriptors/file.h"
#include "posix/files/contents.h"

namespace ccr::posix {

struct Node : std::enable_shared_from_this<Node> {
  using Entries = Map<String, std::shared_ptr<Node>>;
  static constexpr long kDotEntries = 2;  // which come first in a listing

  explicit Node(mode_t its_mode);

  bool is_folder() const { return S_ISDIR(mode); }
  bool allows(mode_t owners_rights) const { return (mode & owners_rights) == owners_rights; }
  void touch();  // after each change of its contents
  void note_read(size_t end);
  void describe(struct stat& status) const;

  // Of a folder.
  void add(const String& name, const std::shared_ptr<Node>& node);
  void remove(const String& name);
  bool holds_a_written_file() const;  // at any depth

  mode_t mode;
  ino_t number;
  nlink_t links = 0;
  Moment accessed, modified, changed;
  Contents contents;
  ByteView packed;           // what a file of ccr's is to hold, until a path first leads to it
  bool is_zone = false;      // as ccr has put it there
  bool is_given = false;     // by --file or `ccr cp`, and unchanged since, whatever its times say
  bool awaits_load = false;  // an earlier program has left it, and this one has not read it to its end
  size_t loaded_to = 0;      // its furthest read meanwhile
  String target;             // of a symbolic link
  Entries entries;           // of a folder, like the next two
  Map<long, const Entries::value_type*> listing;  // by a position that outlasts the other entries
  std::weak_ptr<Node> parent;
  size_t mapped_size = 0;             // shared, from its start: now, or until the program was asked to end
  bool has_private_mappings = false;  // or it had at its last change
  bool is_written = false;            // by this program, since it started, or through a mapping
  bool awaits_name = false;           // as one of O_TMPFILE may
  std::shared_ptr<File> (*open_device)(const std::shared_ptr<Node>&) = nullptr;
  int shared_locks = 0;  // of flock, like the next two
  bool has_exclusive_lock = false;
  std::shared_ptr<File> lock_queue;
  uint64_t trimmer = 0;    // the last follower that has trimmed it,
  Moment trimmer_heard{};  // and when
};

inline constexpr std::string_view kOwnDescriptors = "/proc/self/fd/";

struct Place {
  long error = 0;
  std::shared_ptr<Node> node;    // null if that name is free
  std::shared_ptr<Node> folder;  // null if the path ends with no name of its own, as "/" and "a/.." do
  String name;
  bool ends_with_slash = false;
};

// A slash at the end makes the second follow the last link too. The first is for adding or removing a name.
enum class Follow : uint8_t { kNeverLast, kAllButLast, kAll };

// `at` is a folder's descriptor, or AT_FDCWD.
Place locate(int at, const char* path, Follow follow);
// A free name is an error here. It heeds AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH.
Place find_node(int at, const char* path, int flags = 0);

Place find_name(int at, const char* path);  // to move or remove it

long check_free(const Place& place, bool for_folder);  // that a name can be added there
long create_node(Place& place, mode_t mode);           // less the umask

String path_of(std::shared_ptr<Node> folder);  // empty for the root; it must not have been removed

// Of the files that the earlier program has left. entry/start.h goes by this.
struct LoadProgress {
  size_t files = 0;
  size_t loaded = 0;
  uint64_t reads = 0;        // that got further in a file
  bool must_listen = false;  // since that one did
};
LoadProgress& load_progress();

Node& root();
std::shared_ptr<Node>& working_folder();
mode_t& creation_mask();

}  // namespace ccr::posix
