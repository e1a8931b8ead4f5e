// An ObjectStore in a folder. A hard link is its conditional write, since that is atomic on NFS too.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "archive/object_store.h"
#include "base/hash.h"

namespace ccr::archive {
namespace {

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(Path root) : root_(std::move(root)) {}

  Result<> create(const std::string& name, ByteView bytes) override {
    const Path folder = CCR_TRY(make_folders(Path(name).parent_path()));
    const Path path = root_ / name;
    const Path draft = fmt::format("{}.{:x}.new", path.string(), random_id());
    const auto write = [&]() -> Result<> {
      const Fd file = CCR_TRY(open_file(draft, O_WRONLY | O_CREAT | O_EXCL));
      give_to_owner(file);
      if (write_at(file.get(), bytes, 0) && ::fsync(file.get()) == 0 &&
          ::link(draft.c_str(), path.c_str()) == 0)
        return {};
      return fail_errno("cannot write {}", path.string());
    };
    Result<> written = write();
    ::unlink(draft.c_str());
    CCR_TRY(written);
    return sync_directory(folder);
  }

  Result<Bytes> get(const std::string& name) override { return read_file(root_ / name, kMaxObjectSize); }

  Result<> list(const std::string& folder, const std::string& after, const Visit& visit) override {
    CCR_TRY(open_file(root_, O_RDONLY | O_DIRECTORY));
    return walk(folder, after, visit).map([](bool) {});
  }

  // One that cannot be looked at counts, so that its reader names the error.
  Result<std::vector<std::string>> folders() override {
    std::vector<std::string> names;
    for (const Path& path : CCR_TRY(list_directory(root_))) {
      std::error_code error;
      if (std::filesystem::is_directory(path, error) || error) names.push_back(path.filename());
    }
    return names;
  }

  Result<bool> has_atomic_writes() override { return true; }

  Result<> remove(const std::string& name) override {
    const Path path = root_ / name;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return fail_errno("cannot remove {}", path.string());
    ::rmdir(path.parent_path().c_str());  // if that was its last
    return {};
  }

 private:
  // What root adds, as in a hand-over, must stay open to the archiver's user. For others this does nothing.
  void give_to_owner(const Fd& made) const {
    struct stat root{};
    if (::geteuid() == 0 && ::stat(root_.c_str(), &root) == 0 && root.st_uid != 0)
      std::ignore = ::fchown(made.get(), root.st_uid, root.st_gid);
  }

  Result<Path> make_folders(const Path& below_root) const {
    Path folder = root_;
    for (const Path& step : below_root) {
      folder /= step;
      if (::mkdir(folder.c_str(), S_IRWXU) == 0) {
        give_to_owner(CCR_TRY(open_file(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW)));
      } else if (errno != EEXIST) {
        return fail_errno("cannot create {}", folder.string());
      }
      CCR_TRY(sync_directory(folder.parent_path()));  // whoever made it may have died before this
    }
    return folder;
  }

  // Returns false once `visit` has.
  Result<bool> walk(const std::string& folder, const std::string& after, const Visit& visit) const {
    Result<std::vector<Path>> listed = list_directory(root_ / folder);
    if (!listed && listed.error().code == ENOENT) return true;
    std::vector<std::string> children;
    for (const Path& path : CCR_TRY(listed)) children.push_back(folder + "/" + path.filename().string());
    std::ranges::sort(children);
    for (const std::string& name : children) {
      if (name <= after && !after.starts_with(name + "/")) continue;
      struct stat file{};
      if (::stat((root_ / name).c_str(), &file) != 0) {
        if (errno != ENOENT) return fail_errno("cannot list {}", (root_ / name).string());
      } else if (S_ISDIR(file.st_mode)) {
        if (!CCR_TRY(walk(name, after, visit))) return false;
      } else if (name > after && !visit({name, fmt::format("{} {} {}.{}", file.st_ino, file.st_size,
                                                           file.st_ctim.tv_sec, file.st_ctim.tv_nsec)})) {
        return false;
      }
    }
    return true;
  }

  const Path root_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder_store(Path root) {
  return std::make_shared<FolderStore>(std::move(root));
}

}  // namespace ccr::archive
