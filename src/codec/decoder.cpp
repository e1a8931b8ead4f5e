#include "codec/delta.h"
#include "codec/patch.h"
#include "codec/stream.h"

namespace ccr::codec {

struct Decoder::State {
  Simd simd = best_simd();
  Bytes scratch;
  std::vector<Change> changes;
};

Decoder::Decoder() : state_(std::make_unique<State>()) {}
Decoder::~Decoder() = default;

Result<std::span<const Change>> Decoder::decode(ByteView encoded, PageNumber page_count) {
  state_->changes.clear();
  if (encoded.empty()) return state_->changes;
  Reader outer(encoded);
  for (Reader reader(CCR_TRY(read_stream(outer, kMaxRawDeltaSize, state_->scratch))); reader.remaining() > 0;) {
    const auto header = reader.fixed<RawHeader>();
    Change change{Change::Kind::kPatch, header.page, 1, reader.raw(header.size)};
    if (header.kind == RawKind::kWhole) change.kind = Change::Kind::kWhole;
    if (header.kind == RawKind::kCheck) change.kind = Change::Kind::kCheck;
    if (header.kind == RawKind::kZero) {
      change = {Change::Kind::kZero, header.page, Reader(change.payload).fixed<uint32_t>(), {}};
    }
    if (!reader.ok() || uint64_t{change.page} + change.count > page_count) return fail("malformed delta");
    state_->changes.push_back(change);
  }
  return state_->changes;
}

Result<> Decoder::apply(const Change& change, uint8_t* page) {
  switch (change.kind) {
    case Change::Kind::kPatch:
      if (!apply_patch(state_->simd, change.payload, page)) return fail("malformed patch");
      break;
    case Change::Kind::kWhole:
      if (change.payload.size() != kPageSize) return fail("malformed page");
      std::memcpy(page, change.payload.data(), kPageSize);
      break;
    case Change::Kind::kZero:
      std::memset(page, 0, kPageSize);
      break;
    case Change::Kind::kCheck:
      if (Reader(change.payload).fixed<uint64_t>() != hash_page(page)) {
        return fail("page {} differs from the primary's", change.page);
      }
  }
  return {};
}

void prefetch(const Change& /*change*/, const uint8_t* page) { __builtin_prefetch(page); }

}  // namespace ccr::codec
