// Reads a part of an ELF file, whose offsets are not trusted.
#pragma once

#include "base/wire.h"

namespace ccr::channel {

inline Reader reader_at(ByteView elf, uint64_t offset, uint64_t size) {
  Reader file(elf);
  file.raw(offset);
  return Reader(file.raw(size));
}

}  // namespace ccr::channel
