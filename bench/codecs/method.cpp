#include "bench/codecs/method.h"

#include <algorithm>
#include <array>

#include "base/wire.h"
#include "codec/bits.h"

namespace ccr::codecs {

void PageMethod::encode(const Epoch& epoch, Bytes& out) {
  constexpr size_t kFrameSize = sizeof(PageNumber) + sizeof(uint16_t);
  std::array<uint8_t, kFrameSize + kRoom> framed;
  for (const ChangedPage& page : epoch.pages) {
    const auto size = static_cast<uint16_t>(std::min(encode_page(page, &framed[kFrameSize]), kPageSize));
    std::memcpy(framed.data(), &page.number, sizeof page.number);
    std::memcpy(&framed[sizeof page.number], &size, sizeof size);
    append(out, {framed.data(), kFrameSize + size % kPageSize});
    if (size == kPageSize) append(out, {page.after, kPageSize});
  }
}

Result<> PageMethod::decode(ByteView encoded, Replica& replica) {
  for (Reader reader(encoded); reader.remaining() > 0;) {
    const auto number = reader.fixed<PageNumber>();
    const ByteView body = reader.raw(reader.fixed<uint16_t>());
    uint8_t* const page = replica.page(number);
    if (page == nullptr) return fail("page {} did not change", number);
    if (body.size() == kPageSize) {
      codec::store_bytes(page, body);
    } else if (!decode_page(body, page)) {
      return fail("page {} does not decode", number);
    }
  }
  return {};
}

}  // namespace ccr::codecs
