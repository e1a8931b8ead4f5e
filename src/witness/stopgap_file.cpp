#include "witness/stopgap_file.h"

#include "witness/direct_file.h"

namespace ccr::witness {
namespace {

using protocol::Entry;

Result<StopgapBatch> decode_batch(ByteView payload) {
  Reader reader(payload);
  StopgapBatch batch{reader.fixed<protocol::WorkloadId>(),
                     std::string(as_text(reader.sized())),
                     reader.varint(),
                     {reader.varint(), reader.varint()}};
  for (protocol::Mark last = batch.after; reader.remaining() > 0;
       last = batch.entries.back().position.mark()) {
    Entry entry = CCR_TRY(protocol::read_entry(reader));
    if (entry.position.index != last.index + 1 || entry.position.mark() <= last)
      return fail("its entries are out of order");
    batch.entries.push_back(std::move(entry));
  }
  if (!reader.ok()) return fail("it is malformed");
  return batch;
}

}  // namespace

void StopgapBatch::add_to(std::vector<protocol::Stretch>& stretches) const {
  protocol::Mark last = after;
  for (const Entry& entry : entries) {
    add_stretch(stretches, {workload, generation, last, entry.position.mark()});
    last = entry.position.mark();
  }
}

Result<ByteView> encode(const StopgapBatch& batch, uint64_t file, uint64_t offset, SectorFrame& frame) {
  size_t most_bytes = sizeof batch + batch.name.size();
  for (const Entry& entry : batch.entries) most_bytes += protocol::kEntryHeaderSize + entry.body.size();
  Writer writer(frame.begin(most_bytes));
  writer.fixed(batch.workload);
  writer.sized(as_bytes(batch.name));
  for (const uint64_t field : {batch.generation, batch.after.term, batch.after.index}) writer.varint(field);
  for (const Entry& entry : batch.entries) {
    write_header(writer, entry);
    writer.raw(entry.body.view());
  }
  return frame.seal(kStopgapFrame, place_of({file, offset}));
}

Result<std::vector<StopgapBatch>> decode_stopgap(uint64_t file, ByteView bytes) {
  std::vector<StopgapBatch> batches;
  bool is_damaged = false;
  for (uint64_t offset = 0; offset < bytes.size();) {
    const Result<ByteView> payload =
        open_frame(kStopgapFrame, place_of({file, offset}), bytes.subspan(offset));
    if (!payload && offset == 0 && payload.error().code == ENOTSUP) return tl::unexpected(payload.error());
    if (Result<StopgapBatch> batch = payload.and_then(decode_batch)) {
      batches.push_back(std::move(*batch));
    } else {
      const ByteView sector = bytes.subspan(offset, std::min(kSectorSize, bytes.size() - offset));
      is_damaged |= std::ranges::any_of(sector, std::identity());
    }
    offset += payload ? round_up(kFrameHeaderSize + payload->size()) : kSectorSize;
  }
  if (is_damaged && std::ranges::all_of(batches, [](const auto& batch) { return batch.entries.empty(); }))
    return fail("none of its entries checks out");
  return batches;
}

}  // namespace ccr::witness
