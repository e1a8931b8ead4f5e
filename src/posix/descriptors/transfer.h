// Reading and writing any file, with the waits of a blocking one.
#pragma once

#include <sys/uio.h>

#include "posix/descriptors/file.h"

namespace ccr::posix {

using Parts = std::span<const iovec>;

inline Buffer buffer_of(const iovec& part) { return {static_cast<uint8_t*>(part.iov_base), part.iov_len}; }

size_t size_of(Parts parts);

// `flags` are those of recv and send. `file` may be null.
long read_from(File* file, Parts parts, int flags = 0);
long write_to(File* file, Parts parts, int flags = 0);

}  // namespace ccr::posix
