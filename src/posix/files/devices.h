// The files of /dev, and the standard descriptors.
#pragma once

#include "posix/files/tree.h"

namespace ccr::posix {

using OpenDevice = std::shared_ptr<File>(const std::shared_ptr<Node>& node);

OpenDevice open_null, open_zeros, open_random, open_log;
// It never has data, and never ends. Servers that read commands there would spin, or quit, at an end.
OpenDevice open_silence;

}  // namespace ccr::posix
