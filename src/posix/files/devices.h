// The files of /dev, and the standard descriptors.
#pragma once

#include "posix/files/tree.h"

namespace ccr::posix {

using OpenDevice = std::shared_ptr<File>(const std::shared_ptr<Node>& node);

OpenDevice open_null, open_zeros, open_random, open_log;
// It never has data, and never ends. Servers that read commands there would spin, or quit, at an end.
OpenDevice open_silence;
// For /proc/self/task/ID/comm, by which libc names another thread. Null for any other path.
std::shared_ptr<Node> find_threads_name(std::string_view path);

}  // namespace ccr::posix
