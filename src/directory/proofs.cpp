#include "directory/proofs.h"

#include <fmt/ranges.h>

#include <charconv>

namespace ccr::directory {
namespace {

constexpr std::string_view kOpening = R"(,"proof":")";
constexpr std::string_view kEnding = R"("})";
constexpr size_t kDigits = 2 * sizeof(net::Signature);

// The secret signs other things too.
std::string message_for(std::string_view text) { return fmt::format("ccr record {}", text); }

}  // namespace

std::string with_proof(const Secret& secret, std::string value) {
  if (!secret) return value;
  value.pop_back();
  const net::Signature proof = secret->sign(as_bytes(message_for(value)));
  return fmt::format("{}{}{:02x}{}", value, kOpening, fmt::join(proof, ""), kEnding);
}

bool lacks_proof(const Secret& secret, std::string_view value) {
  if (!secret) return false;
  const size_t end = value.rfind(kOpening);
  if (end == std::string_view::npos || value.size() != end + kOpening.size() + kDigits + kEnding.size())
    return true;
  net::Signature proof{};
  const char* digits = &value[end + kOpening.size()];
  for (size_t index = 0; index < proof.size(); ++index)
    std::from_chars(digits + 2 * index, digits + 2 * index + 2, proof[index], 16);
  return !secret->accepts(as_bytes(message_for(value.substr(0, end))), proof, net::Security::kFollowInterval);
}

}  // namespace ccr::directory
