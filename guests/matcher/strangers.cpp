#include "guests/matcher/strangers.h"

#include <algorithm>

namespace ccr::matcher {
namespace {

constexpr size_t kBudgetBytes = 5 << 20;
constexpr size_t kBudgetBytesPerTrader = 16 << 10;  // all of them may log on at once
constexpr size_t kBytesBetweenCounts = 1 << 20;

struct Stranger {
  Connection* connection;
  size_t bytes;
  uint32_t address;
};

}  // namespace

bool Strangers::add(size_t bytes) {
  store(uncounted_bytes_, uncounted_bytes_ + bytes);
  return uncounted_bytes_ >= kBytesBetweenCounts;
}

std::vector<Connection*> Strangers::count(const HashIndex<Connection>& connections,
                                          const LogonQueue& logons) {
  std::vector<Stranger> all;
  std::unordered_map<uint32_t, size_t> bytes_by_address;
  size_t total_bytes = 0;
  connections.for_each([&](Connection& connection) {
    if (connection.session != nullptr || connection.closing) return;
    all.push_back({&connection, sizeof connection + logons.input_of(connection.id).size(),
                   hash_of_address(connection.id)});
    bytes_by_address[all.back().address] += all.back().bytes;
    total_bytes += all.back().bytes;
  });
  // Within an address, a connection that has sent only its Logon goes last.
  std::ranges::sort(all, {}, [&](const Stranger& one) {
    return std::tuple(bytes_by_address[one.address], one.bytes / sizeof(Connection),
                      !logons.will_serve(one.connection->id));
  });
  std::vector<Connection*> surplus;
  for (; total_bytes > kBudgetBytes + credentials.size() * kBudgetBytesPerTrader; all.pop_back()) {
    surplus.push_back(all.back().connection);
    total_bytes -= all.back().bytes;
  }
  store(uncounted_bytes_, 0);
  return surplus;
}

}  // namespace ccr::matcher
