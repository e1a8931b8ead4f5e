#include "bench/codecs/ccr_method.h"

namespace ccr::codecs {

void CcrMethod::encode(const Epoch& epoch, Bytes& out) {
  most_pages_ = std::max(most_pages_, epoch.pages.size());
  repeat_diff(epoch);
  for (const Bytes& raw : epoch.raw_deltas) {
    const size_t start = out.size();
    Writer(out).fixed(uint32_t{0});
    CCR_CHECK(encoder_.encode(raw, page_count_, effort_, out, codec::Checks::kSent, form_));
    const uint32_t size = out.size() - start - sizeof size;
    std::memcpy(&out[start], &size, sizeof size);
  }
}

Result<> CcrMethod::decode(ByteView encoded, Replica& replica) {
  for (Reader reader(encoded); reader.remaining() > 0;) {
    for (const codec::Change& change :
         CCR_TRY(decoder_.decode(reader.raw(reader.fixed<uint32_t>()), page_count_))) {
      for (PageNumber number = change.page; number < change.page + change.count; ++number) {
        // A check, or a change that changes nothing, may name a page that the epoch does not have.
        if (uint8_t* page = replica.page(number)) CCR_TRY(decoder_.apply(change, page));
      }
    }
  }
  return {};
}

void CcrMethod::repeat_diff(const Epoch& epoch) {
  codec::DeltaWriter writer(chunk_, simd_);
  for (const ChangedPage& page : epoch.pages) {
    if (!writer.has_room()) writer = codec::DeltaWriter(chunk_, simd_);
    writer.page(page.number, page.before, page.after);
  }
}

}  // namespace ccr::codecs
