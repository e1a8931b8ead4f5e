#include "channel/open_connections.h"

#include <bit>

#include "base/file.h"
#include "channel/peer_table.h"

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

std::string read_peer(int image_fd, uint64_t table, ConnectionId connection) {
  constexpr int kLongestChain = 1000;  // the guest may have overwritten its table
  const auto read = [&](auto& value, uint64_t offset) {
    return read_at(image_fd, {reinterpret_cast<uint8_t*>(&value), sizeof value}, table + offset);
  };
  PeerTable::Record record{};
  const uint64_t bucket =
      offsetof(PeerTable, buckets) + PeerTable::bucket_of(connection) * sizeof record.next;
  if (table == 0 || !read(record.next, bucket)) return {};
  for (int step = 0; step < kLongestChain && record.next != 0; ++step) {
    if (!read(record, offsetof(PeerTable, records) + record.next * sizeof record)) break;
    if (record.connection == connection)
      return {record.address, ::strnlen(record.address, sizeof record.address)};
  }
  return {};
}

}  // namespace ccr::channel
