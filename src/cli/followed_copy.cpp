#include "cli/followed_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "base/hash.h"
#include "cli/terminal.h"

namespace ccr::cli {

Result<FollowedCopy> FollowedCopy::open(const Path& path, const std::stop_token& stop) {
  if (path == "-") return FollowedCopy(path);
  std::error_code error;
  FollowedCopy copy(weakly_canonical(absolute(path), error));
  if (error) return fail("cannot find {}: {}", path.string(), error.message());
  char machine[HOST_NAME_MAX + 1] = {};
  ::gethostname(machine, HOST_NAME_MAX);
  copy.identity_ = checksum(as_bytes(fmt::format("{}:{}", machine, copy.path_.string())));
  if (!exists(copy.path_, error) && !error) {
    if (::access(copy.path_.parent_path().c_str(), W_OK) == 0) return copy;
    return fail_errno("cannot make {}", path.string());
  }
  const uint64_t size = CCR_TRY(copy.take_file(0));
  for (Bytes piece; copy.size() < size; copy.count(piece)) {
    if (stop.stop_requested()) return fail("stopped while reading {}", path.string());
    piece.resize(std::min<uint64_t>(kMiB, size - copy.size()));
    CCR_TRY(read_at(copy.file_.get(), piece, copy.size()));
  }
  return copy;
}

// An earlier follower may have died between its write and its sync.
Result<uint64_t> FollowedCopy::take_file(int flags) {
  file_ = CCR_TRY(open_file(path_, O_RDWR | O_NONBLOCK | flags, DEFFILEMODE));
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? fail("another `ccr cp --follow` is writing {}", path_.string())
                                : fail_errno("cannot lock {}", path_.string());
  }
  struct stat status{};
  if (::fstat(file_.get(), &status) != 0 || !S_ISREG(status.st_mode))
    return fail("{} is not a regular file", path_.string());
  if (::fsync(file_.get()) != 0) return fail_errno("cannot sync {}", path_.string());
  CCR_TRY(sync_directory(path_.parent_path()));
  return status.st_size;
}

uint64_t FollowedCopy::digest() const {
  if (tail_.empty()) return pages_.value;
  Bytes page(kPageSize, 0);
  std::ranges::copy(tail_, page.begin());
  return pages_.and_page(page.data()).value;
}

Result<> FollowedCopy::check_in_place() const {
  if (!file_) return {};
  struct stat own{}, named{};
  if (::fstat(file_.get(), &own) != 0 || ::stat(path_.c_str(), &named) != 0 || own.st_dev != named.st_dev ||
      own.st_ino != named.st_ino)
    return fail("{} was moved or removed meanwhile", path_.string());
  if (std::cmp_equal(own.st_size, size())) return {};
  return fail("something else has changed {} from {} bytes to {}", path_.string(), size(), own.st_size);
}

Result<> FollowedCopy::append(ByteView bytes) {
  if (is_output()) {
    print(as_text(bytes));
  } else {
    if (!file_) CCR_TRY(take_file(O_CREAT | O_EXCL));
    if (bytes.empty()) return {};
    CCR_TRY(check_in_place());
    Result<> stored = write_at(file_.get(), bytes, size());
    if (stored && ::fdatasync(file_.get()) != 0) stored = fail_errno("sync");
    if (!stored) {
      // After a failed sync, Linux goes on showing bytes that are on no disk.
      std::ignore = ::ftruncate(file_.get(), static_cast<off_t>(size()));
      return fail("cannot write {}: {}", path_.string(), stored.error().message);
    }
  }
  count(bytes);
  return {};
}

void FollowedCopy::count(ByteView bytes) {
  ccr::append(tail_, bytes);
  size_t done = 0;
  for (; tail_.size() - done >= kPageSize; done += kPageSize) pages_ = pages_.and_page(tail_.data() + done);
  tail_.erase(tail_.begin(), tail_.begin() + static_cast<ptrdiff_t>(done));
}

Result<Fd> lock_against_followers(const Path& path) {
  if (std::error_code unseen; !is_regular_file(path, unseen)) return Fd();
  Fd file = CCR_TRY(open_file(path, O_WRONLY));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return file;
  return fail("{} is locked, as by a `ccr cp --follow`, and may be the only copy of a journal",
              path.string());
}

}  // namespace ccr::cli
