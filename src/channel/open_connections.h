// Reads a guest's set of open connections from its image, for any version of the runtime.
#pragma once

#include <vector>

#include "base/error.h"
#include "base/event.h"
#include "channel/image_layout.h"

namespace ccr::channel {

// While the guest runs, this may miss some, or name some that have closed.
Result<std::vector<ConnectionId>> read_open_connections(int image_fd, const ProgramInfo& program,
                                                        uint64_t heap_bytes);
// Its client's address, or nothing. `table` is where the guest says that its PeerTable is.
std::string read_peer(int image_fd, uint64_t table, ConnectionId connection);

}  // namespace ccr::channel
