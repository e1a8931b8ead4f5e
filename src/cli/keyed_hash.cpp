#include "cli/keyed_hash.h"

#include <fmt/ranges.h>

#include <charconv>

#include "base/hash.h"

namespace ccr::cli {
namespace {

std::string message_of(protocol::WorkloadId workload, const std::string& hash) {
  return fmt::format("ccr files of {:016x}: {}", workload, hash);
}

}  // namespace

std::string keyed_hash(const net::Security& security, protocol::WorkloadId workload,
                       const std::string& hash) {
  if (!is_sha256_hex(hash)) return hash;
  return fmt::format("{:02x}", fmt::join(security.sign(as_bytes(message_of(workload, hash))), ""));
}

bool is_noted_as(const net::Security& security, protocol::WorkloadId workload, const std::string& hash,
                 const std::string& noted) {
  net::Signature signature{};
  if (noted.size() != 2 * signature.size()) return noted == hash;
  for (size_t index = 0; index < signature.size(); ++index)
    std::from_chars(&noted[2 * index], &noted[2 * index + 2], signature[index], 16);
  return security.accepts(as_bytes(message_of(workload, hash)), signature);
}

}  // namespace ccr::cli
