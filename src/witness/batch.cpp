#include "witness/batch.h"

#include <algorithm>

namespace ccr::witness {
namespace {

constexpr uint8_t kHasCuts = 1;
constexpr uint8_t kClosesSegment = 2;

static_assert(sizeof(LogState) == 64 && sizeof(Cut) == 16, "both are written as they are");

}  // namespace

bool is_dropped(const Cuts& cuts, Serial serial, protocol::Index index) {
  return std::ranges::any_of(cuts,
                             [&](const Cut& cut) { return serial < cut.before && index > cut.keep_through; });
}

size_t Batch::most_encoded_bytes() const {
  constexpr size_t kFlagsAndCount = 16;
  size_t bytes = sizeof state + kFlagsAndCount + (cuts ? cuts->size() * sizeof(Cut) : 0);
  for (const protocol::Entry& entry : entries) bytes += size_of(entry);
  return bytes;
}

void Batch::encode(Bytes& out) const {
  Writer writer(out);
  writer.fixed(state);
  writer.fixed<uint8_t>((cuts ? kHasCuts : 0) | (closes_segment ? kClosesSegment : 0));
  if (cuts) {
    writer.varint(cuts->size());
    for (const Cut& cut : *cuts) writer.fixed(cut);
  }
  for (const protocol::Entry& entry : entries) {
    protocol::write_header(writer, entry);
    writer.raw(entry.body.view());
  }
}

Result<Batch> Batch::decode(ByteView encoded) {
  Reader reader(encoded);
  Batch batch{reader.fixed<LogState>()};
  const auto flags = reader.fixed<uint8_t>();
  batch.closes_segment = (flags & kClosesSegment) != 0;
  if ((flags & kHasCuts) != 0) {
    batch.cuts.emplace();
    for (uint64_t left = reader.varint(); left > 0 && reader.ok(); --left)
      batch.cuts->push_back(reader.fixed<Cut>());
  }
  while (reader.remaining() > 0) batch.entries.push_back(CCR_TRY(protocol::read_entry(reader)));
  if (!reader.ok() || batch.entries.size() > batch.state.next_serial) return fail("a batch is malformed");
  return batch;
}

}  // namespace ccr::witness
