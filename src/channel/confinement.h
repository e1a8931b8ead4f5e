// The host's part in keeping all of a guest's state in its image. The runtime closes a tighter sandbox of its
// own, but only after libc has run the guest's resolvers and its allocator.
#pragma once

#include <linux/filter.h>

#include <optional>
#include <string>

#include "channel/child.h"

namespace ccr::channel {

// For the process before its exec. It allows what the runtime of any version needs, and opens no file.
// channel/supervisor.h narrows its readlink and kill.
sock_fprog outer_filter();
inline constexpr uint32_t kHostsExecMark = 0x63637278;  // a fourth argument, without which execve fails

// Once the guest is ready, and so can map no more: what memory it has that no replica would get. The answer
// continues a sentence that starts "the guest".
Result<std::optional<std::string>> find_stray_memory(const Child& child);

}  // namespace ccr::channel
