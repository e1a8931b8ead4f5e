// Which pages a chunk changes.
#pragma once

#include "base/page.h"
#include "base/wire.h"
#include "codec/format.h"

namespace ccr::channel {

// Calls `visit` with the first page and the count of each change in a raw delta. False if it is malformed.
template <typename Visit>
bool visit_changed_pages(ByteView delta, PageNumber page_count, Visit visit) {
  for (Reader reader(delta); reader.remaining() > 0;) {
    const auto header = reader.fixed<codec::RawHeader>();
    Reader body(reader.raw(header.size));
    const uint32_t count = header.kind == codec::RawKind::kZero ? body.fixed<uint32_t>() : 1;
    if (!reader.ok() || !body.ok() || uint64_t{header.page} + count > page_count) return false;
    if (header.kind != codec::RawKind::kCheck) visit(header.page, count);
  }
  return true;
}

}  // namespace ccr::channel
