// Checksums and random identifiers.
#pragma once

#include <string>

#include "base/bytes.h"

namespace ccr {

uint64_t checksum(ByteView bytes, uint64_t seed = 0);  // XXH3
std::string sha256_hex(ByteView bytes);
bool is_sha256_hex(const std::string& text);
uint64_t random_id();  // from the kernel, never 0

}  // namespace ccr
