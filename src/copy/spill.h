// Moves bytes that must be kept for long into unnamed files, so that the kernel can page them out. It belongs
// to one thread. A file goes when the last Blob in it does.
#pragma once

#include "base/file.h"
#include "base/mapping.h"

namespace ccr::copy {

class Spill {
 public:
  explicit Spill(Path directory) : directory_(std::move(directory)) {}

  Result<Blob> keep(ByteView bytes);

 private:
  struct File {
    Fd fd;
    Mapping mapping;
  };

  Path directory_;
  std::weak_ptr<File> file_;
  size_t used_ = 0;
};

}  // namespace ccr::copy
