// What surrounds each object of an archive: a version, and a checksum or a cipher that also covers the
// object's name. See docs/formats/archive.md. Pure functions.
#pragma once

#include "backup/cipher.h"

namespace ccr::archive {

using backup::Key;

// By which one object names the exact bytes of another.
using Digest = uint64_t;

struct Digested {
  Blob bytes;
  Digest digest = 0;
};

Digested wrap(const std::string& name, ByteView payload, const std::optional<Key>& key);
Result<Digested> unwrap(const std::string& name, Bytes object,
                        const std::optional<Key>& key);  // takes any bytes

}  // namespace ccr::archive
