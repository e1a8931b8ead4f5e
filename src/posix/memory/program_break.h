// brk, for a program's own malloc. It must grow in one piece, so its first growth sets half of the free heap
// aside. Those pages take no memory until they are written.
#pragma once

#include "base/bytes.h"

namespace ccr::posix {

ByteView pages_beyond_break();

}  // namespace ccr::posix
