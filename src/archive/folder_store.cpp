// An ObjectStore in a folder. A hard link is its conditional write, since that is atomic on NFS too.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "archive/object_store.h"
#include "base/hash.h"

namespace ccr::archive {
namespace {

constexpr size_t kEnoughNames = 1000;

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(Path root) : root_(std::move(root)) {}

  Result<> create(const std::string& name, ByteView bytes) override {
    const Path folder = CCR_TRY(make_folders(Path(name).parent_path()));
    const Path path = root_ / name;
    const Path draft = fmt::format("{}.{:x}.new", path.string(), random_id());
    const auto write = [&]() -> Result<> {
      const Fd file = CCR_TRY(open_file(draft, O_WRONLY | O_CREAT | O_EXCL));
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

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after) override {
    CCR_TRY(open_file(root_, O_RDONLY | O_DIRECTORY));
    std::vector<std::string> names;
    CCR_TRY(add_names(folder, after, names));
    return names;
  }

  Result<> remove(const std::string& name) override {
    const Path path = root_ / name;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return fail_errno("cannot remove {}", path.string());
    ::rmdir(path.parent_path().c_str());  // if that was its last
    return {};
  }

 private:
  Result<Path> make_folders(const Path& below_root) const {
    Path folder = root_;
    for (const Path& step : below_root) {
      folder /= step;
      if (::mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST)
        return fail_errno("cannot create {}", folder.string());
      CCR_TRY(sync_directory(folder.parent_path()));  // whoever made it may have died before this
    }
    return folder;
  }

  Result<> add_names(const std::string& folder, const std::string& after,
                     std::vector<std::string>& names) const {
    Result<std::vector<Path>> listed = list_directory(root_ / folder);
    if (!listed && listed.error().code == ENOENT) return {};
    std::vector<std::string> children;
    for (const Path& path : CCR_TRY(listed)) children.push_back(folder + "/" + path.filename().string());
    std::ranges::sort(children);
    for (const std::string& name : children) {
      if (names.size() >= kEnoughNames) break;
      if (name <= after && !after.starts_with(name + "/")) continue;
      if (std::error_code gone; std::filesystem::is_directory(root_ / name, gone)) {
        CCR_TRY(add_names(name, after, names));
      } else if (name > after) {
        names.push_back(name);
      }
    }
    return {};
  }

  const Path root_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder_store(Path root) {
  return std::make_shared<FolderStore>(std::move(root));
}

}  // namespace ccr::archive
