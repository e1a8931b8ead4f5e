// Bytes as text, for JSON.
#pragma once

#include <openssl/evp.h>

#include <string>

#include "base/bytes.h"

namespace ccr {

inline std::string to_base64(std::string_view bytes) {
  Bytes text((bytes.size() + 2) / 3 * 4 + 1);
  text.resize(EVP_EncodeBlock(text.data(), as_bytes(bytes).data(), static_cast<int>(bytes.size())));
  return std::string(as_text(text));
}

}  // namespace ccr
