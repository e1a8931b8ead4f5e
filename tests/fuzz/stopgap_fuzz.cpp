// Gives the same bytes to the reader of a stopgap log, as they are and with a good checksum, and as stretches
// to the search for a chain.
#include "witness/stopgap_file.h"

namespace ccr::witness {
namespace {

using protocol::Mark;
using protocol::Stretch;

void read(ByteView file) {
  std::vector<Stretch> stretches;
  for (const StopgapBatch& batch : decode_stopgap(1, file).value_or(std::vector<StopgapBatch>())) {
    batch.add_to(stretches);
    SectorFrame frame;
    CCR_CHECK(decode_stopgap(1, *encode(batch, 1, 0, frame))->size() == 1);
  }
}

void search(ByteView input) {
  std::vector<Stretch> stretches;
  for (Reader reader(input.first(std::min<size_t>(input.size(), 64))); reader.remaining() > 0;) {
    const auto mark = [&] { return Mark{reader.fixed<uint8_t>() % 5U, reader.fixed<uint8_t>() % 32U}; };
    stretches.push_back({.after = mark(), .last = mark()});
  }
  const protocol::History held{{{1, 4}, {2, 8}}, 12};
  const std::vector<Stretch> chain = furthest_chain(held, stretches);
  CCR_CHECK(chain.empty() || held.term_at(chain[0].after.index) == chain[0].after.term);
  for (size_t index = 1; index < chain.size(); ++index)
    CCR_CHECK(chain[index].after == chain[index - 1].last);
}

void fuzz(ByteView input) {
  read(input);
  SectorFrame frame;
  append(frame.begin(input.size()), input);
  read(frame.seal(kStopgapFrame, place_of({1, 0})).value_or(ByteView()));
  search(input);
}

}  // namespace
}  // namespace ccr::witness

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::witness::fuzz({data, size});
  return 0;
}
