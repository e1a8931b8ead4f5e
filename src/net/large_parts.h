// A transfer that is too large to be put together in memory.
#pragma once

#include "net/blocking_link.h"

namespace ccr::net {

Result<> send_large(BlockingLink& link, std::span<const ByteView> parts);  // for receive_large

}  // namespace ccr::net
