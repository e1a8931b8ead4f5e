#include "witness/folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <thread>

namespace ccr::witness {

Result<Fd> Folder::lock(Duration patience) const {
  Fd directory = CCR_TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  const Time deadline = Clock::now() + patience;
  while (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return fail_errno("cannot lock {}", path.string());
    if (Clock::now() >= deadline) return tl::unexpected(Error{path.string() + " is in use", EBUSY});
    std::this_thread::sleep_for(1ms);
  }
  return directory;
}

Result<> Folder::tidy() const {
  for (const Path& file : CCR_TRY(list_directory(path))) {
    if (const std::optional<Path> target = draft_of(file); target == manifest() || target == record())
      CCR_TRY(remove_file(file));
  }
  return sync_directory(path);
}

// The manifest goes first, so that what a crash leaves cannot open, and the record last, so that it still
// tells whose it was.
Result<> Folder::remove() const {
  CCR_TRY(remove_file(manifest()));
  CCR_TRY(tidy());
  for (const SegmentNumber number : CCR_TRY(list_segments())) CCR_TRY(remove_file(segment(number)));
  CCR_TRY(remove_file(image()));
  CCR_TRY(remove_file(archived()));
  CCR_TRY(remove_file(record()));
  if (::rmdir(path.c_str()) != 0 && errno != ENOTEMPTY && errno != ENOTDIR)
    return fail_errno("cannot remove {}", path.string());
  return {};
}

Result<std::set<SegmentNumber>> Folder::list_segments() const {
  std::set<SegmentNumber> numbers;
  for (const Path& file : CCR_TRY(disk->files().list(path))) {
    const std::string name = file.filename();
    SegmentNumber number = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), number);
    if (segment(number).filename() == name) numbers.insert(number);
  }
  return numbers;
}

}  // namespace ccr::witness
