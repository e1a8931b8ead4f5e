// The layer's end of `ccr cp --follow` and of a copy into the guest. It runs in a callback, and runs no
// thread.
#pragma once

#include "base/bytes.h"

namespace ccr::posix {

void answer_file_request(ByteView data);  // a channel::FileRequest

}  // namespace ccr::posix
