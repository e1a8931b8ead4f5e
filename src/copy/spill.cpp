#include "copy/spill.h"

#include <fcntl.h>

namespace ccr::copy {
namespace {

constexpr size_t kFileSize = 32 * kMiB;

}  // namespace

Result<Blob> Spill::keep(ByteView bytes) {
  CCR_CHECK(bytes.size() <= kFileSize);
  std::shared_ptr<File> file = file_.lock();
  if (!file || used_ + bytes.size() > kFileSize) {
    Fd fd = CCR_TRY(open_file(directory_, O_TMPFILE | O_RDWR));
    Mapping mapping = CCR_TRY(Mapping::map(fd.get(), kFileSize));
    if (file) file->fd = {};
    file_ = file = std::make_shared<File>(File{std::move(fd), std::move(mapping)});
    used_ = 0;
  }
  CCR_TRY(
      write_at(file->fd.get(), bytes, used_));  // unlike a store through the mapping, this can fail cleanly
  const ByteView kept(file->mapping.data() + used_, bytes.size());
  used_ += bytes.size();
  return Blob(std::move(file), kept);
}

}  // namespace ccr::copy
