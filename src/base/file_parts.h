// A file that is too large to be put together in memory.
#pragma once

#include "base/file.h"

namespace ccr {

// As replace_file.
Result<> replace_file_by_parts(const Path& path, std::span<const ByteView> parts, mode_t mode = 0600);

}  // namespace ccr
