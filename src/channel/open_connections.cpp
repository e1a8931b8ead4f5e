#include "channel/open_connections.h"

#include <bit>

#include "base/file.h"

namespace ccr::channel {

// As guest::ConnectionSet keeps them.
Result<std::vector<ConnectionId>> read_open_connections(int image_fd, const ProgramInfo& program,
                                                        uint64_t heap_bytes) {
  const ImageLayout layout(program, heap_bytes);
  uint32_t doublings = 0;
  CCR_TRY(read_at(image_fd, {reinterpret_cast<uint8_t*>(&doublings), sizeof doublings},
                  layout.runtime + (program.has_errands ? kDoublingsOffset : kOldDoublingsOffset)));
  if (doublings > static_cast<uint32_t>(std::countr_zero(2 * kMaxConnections / kFirstConnectionSlots)))
    return fail("the guest overwrote its set of connections");

  std::vector<ConnectionId> table(kFirstConnectionSlots << doublings);
  const size_t size = table.size() * sizeof(ConnectionId);
  CCR_TRY(read_at(image_fd, {reinterpret_cast<uint8_t*>(table.data()), size}, layout.connections + size));
  std::erase(table, 0);
  for (ConnectionId& entry : table) --entry;
  return table;
}

}  // namespace ccr::channel
