#include "codec/delta.h"
#include "codec/patch.h"
#include "codec/stream.h"

namespace ccr::codec {

struct Encoder::State {
  Bytes copy;
};

Encoder::Encoder() : state_(std::make_unique<State>()) {}
Encoder::~Encoder() = default;

Result<> Encoder::encode(ByteView raw, PageNumber page_count, Effort /*effort*/, Bytes& out) {
  if (raw.empty()) return {};
  if (raw.size() > kMaxRawDeltaSize) return fail("a raw delta of {} bytes is too large", raw.size());
  state_->copy.clear();
  Writer writer(state_->copy);
  for (Reader reader(raw); reader.remaining() > 0;) {
    auto header = reader.fixed<RawHeader>();
    ByteView body = reader.raw(header.size);
    if (!reader.ok() || header.page >= page_count) return fail("malformed raw delta");
    if (header.kind == RawKind::kDense && body.size() == 2 * kPageSize) {
      header = {header.page, RawKind::kWhole, kPageSize};
      body = body.last(kPageSize);
    }
    writer.fixed(header);
    writer.raw(body);
  }
  write_stream(state_->copy, out);
  return {};
}

}  // namespace ccr::codec
