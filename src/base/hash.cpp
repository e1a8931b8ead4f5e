#include "base/hash.h"

#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/random.h>
#include <xxh_x86dispatch.h>

#include <array>

#include "base/crypto.h"
#include "base/error.h"

namespace ccr {

uint64_t checksum(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed_dispatch(bytes.data(), bytes.size(), seed);
}

std::string sha256_hex(ByteView bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  CCR_CHECK(EVP_Q_digest(crypto_library(), "SHA256", nullptr, bytes.data(), bytes.size(), digest.data(),
                         nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

bool is_sha256_hex(const std::string& text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) CCR_CHECK(getrandom(&id, sizeof id, 0) == sizeof id);
  return id;
}

}  // namespace ccr
