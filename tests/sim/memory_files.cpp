#include "tests/sim/memory_files.h"

#include <fcntl.h>

namespace ccr::sim {
namespace {

constexpr size_t kAtomicWriteSize = 512;

}  // namespace

class MemoryFiles::Opened final : public witness::OpenFile {
 public:
  Opened(MemoryFiles& files, File& file) : files_(files), file_(file) {}

  Result<> read(std::span<uint8_t> to, uint64_t offset) override {
    if (offset + to.size() > file_.contents.size()) return fail("read: the file ends sooner");
    std::copy_n(file_.contents.data() + offset, to.size(), to.data());
    return {};
  }

  // One that fails may still reach the disk, in part or whole.
  Result<> write(ByteView bytes, uint64_t offset) override {
    grow_to(offset + bytes.size());
    const std::span<uint8_t> place = std::span(file_.contents).subspan(offset, bytes.size());
    file_.unsynced.push_back({offset, Bytes(place.data(), place.data() + place.size())});
    std::copy_n(bytes.data(), bytes.size(), place.data());
    return files_.change();
  }

  Result<> sync() override {
    return files_.change().map([&] { file_.unsynced.clear(); });
  }
  Result<> lock() override { return {}; }
  Result<> allocate(uint64_t offset, uint64_t size) override {
    return files_.change().map([&] { grow_to(offset + size); });
  }
  Result<> deallocate(uint64_t /*offset*/, uint64_t /*size*/) override { return fail("a log has no holes"); }
  Result<> truncate(uint64_t /*size*/) override { return fail("a log never shrinks"); }
  Result<Sizes> sizes() override { return Sizes{file_.contents.size(), file_.contents.size()}; }
  int descriptor() const override { return -1; }

 private:
  void grow_to(uint64_t size) { file_.contents.resize(std::max(file_.contents.size(), size)); }

  MemoryFiles& files_;
  File& file_;
};

void MemoryFiles::fail_soon(int code) {
  failure_ = code;
  changes_until_failure_ = random_() % (random_() % 2 == 0 ? 2 : 8);
}

Result<> MemoryFiles::change() {
  if (failure_ == 0) return {};
  if (changes_until_failure_ == 0) return tl::unexpected(Error{"the disk has failed", failure_});
  --changes_until_failure_;
  return {};
}

void MemoryFiles::lose_power() {
  failure_ = 0;
  std::erase_if(files_, [&](const auto& file) { return !file.second.is_name_synced && random_() % 2 == 0; });
  const uint64_t tenths_kept = std::array{0, 5, 9, 10}.at(random_() % 4);
  for (auto& [name, file] : files_) {
    file.is_name_synced = true;
    for (; !file.unsynced.empty(); file.unsynced.pop_back()) {
      const auto& [offset, before] = file.unsynced.back();
      for (size_t done = 0; done < before.size(); done += kAtomicWriteSize) {
        if (random_() % 10 >= tenths_kept)
          std::copy_n(&before[done], kAtomicWriteSize, &file.contents[offset + done]);
      }
    }
  }
}

Result<MemoryFiles::File*> MemoryFiles::find(const Path& path) {
  const auto found = files_.find(path);
  if (found == files_.end()) return tl::unexpected(Error{path.string() + " is missing", ENOENT});
  return &found->second;
}

Result<std::unique_ptr<witness::OpenFile>> MemoryFiles::open(const Path& path, int flags) {
  if ((flags & O_CREAT) != 0) {
    CCR_TRY(change());
    if (!files_.try_emplace(path).second) return tl::unexpected(Error{path.string() + " exists", EEXIST});
  }
  return std::make_unique<Opened>(*this, *CCR_TRY(find(path)));
}

Result<uint64_t> MemoryFiles::size(const Path& path) { return CCR_TRY(find(path))->contents.size(); }

Result<> MemoryFiles::remove(const Path& path) {
  return change().map([&] { files_.erase(path); });
}

Result<Bytes> MemoryFiles::read(const Path& path, size_t max_size) {
  const Bytes& contents = CCR_TRY(find(path))->contents;
  if (contents.size() > max_size) return fail("{} is too large", path.string());
  return contents;
}

Result<std::vector<Path>> MemoryFiles::list(const Path& /*directory*/) {
  std::vector<Path> paths;
  paths.reserve(files_.size());
  for (const auto& [name, file] : files_) paths.emplace_back(name);
  return paths;
}

Result<> MemoryFiles::sync_directory(const Path& /*directory*/) {
  CCR_TRY(change());
  for (auto& [name, file] : files_) file.is_name_synced = true;
  return {};
}

}  // namespace ccr::sim
