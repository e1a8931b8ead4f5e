#include "witness/folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <thread>

namespace ccr::witness {
namespace {

constexpr Duration kLockPatience = 10s;

Result<std::vector<Path>> list_directory(const Path& path) {
  std::vector<Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator next(path, error), end; !error && next != end;
       next.increment(error)) {
    files.push_back(next->path());
  }
  if (error) return fail("cannot list {}: {}", path.string(), error.message());
  return files;
}

}  // namespace

Result<Fd> Folder::lock() const {
  Fd directory = CCR_TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  const Time deadline = Clock::now() + kLockPatience;
  while (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return fail_errno("cannot lock {}", path.string());
    if (Clock::now() > deadline) return tl::unexpected(Error{path.string() + " is in use", EBUSY});
    std::this_thread::sleep_for(1ms);
  }
  return directory;
}

Result<> Folder::tidy() const {
  for (const Path& file : CCR_TRY(list_directory(path))) {
    if (file.extension() == ".new") CCR_TRY(remove_file(file));
  }
  return sync_directory(path);
}

Result<std::set<SegmentNumber>> Folder::list_segments() const {
  std::set<SegmentNumber> numbers;
  for (const Path& file : CCR_TRY(list_directory(path))) {
    const std::string name = file.filename();
    SegmentNumber number = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), number);
    if (segment(number).filename() == name) numbers.insert(number);
  }
  return numbers;
}

Result<> remove_file(const Path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return fail_errno("cannot remove {}", path.string());
  return {};
}

}  // namespace ccr::witness
