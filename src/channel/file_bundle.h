// The files of `--file` as one run of bytes, which travels like a program: each file's name and contents.
#pragma once

#include <optional>

#include "base/wire.h"

namespace ccr::channel {

inline void add_to_bundle(Bytes& bundle, std::string_view name, ByteView contents) {
  Writer writer(bundle);
  writer.sized(as_bytes(name));
  writer.sized(contents);
}

inline std::optional<ByteView> find_in_bundle(ByteView bundle, std::string_view name) {
  for (Reader reader(bundle); reader.ok() && reader.remaining() > 0;) {
    const std::string_view found = as_text(reader.sized());
    const ByteView contents = reader.sized();
    if (reader.ok() && found == name) return contents;
  }
  return std::nullopt;
}

}  // namespace ccr::channel
