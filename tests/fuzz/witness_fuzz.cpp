// Gives the same bytes to each of the witness's readers, and then makes a copy whose log holds them, with
// good checksums, and opens and reads that.
#include <fcntl.h>

#include "base/hash.h"
#include "witness/frame.h"
#include "witness/manifest.h"
#include "witness/segment_supply.h"
#include "witness/store.h"

namespace ccr::witness {
namespace {

// Each sized string of the input is one batch's state and flags, and then the bodies of its entries.
Bytes log_from(ByteView input, const Folder& folder) {
  Bytes log;
  protocol::Position last;
  for (Reader batches(input); batches.remaining() > 0;) {
    Reader parts(batches.sized());
    Bytes frame;
    begin_frame(frame);
    Writer writer(frame);
    writer.raw(parts.sized());
    while (parts.remaining() > 0) {
      const auto entry = protocol::Entry::after(last, 1, true, parts.sized(), parts.sized());
      protocol::write_header(writer, entry);
      writer.raw(entry.body.view());
      last = entry.position;
    }
    CCR_CHECK(seal_frame(kBatchFrame, batch_place(folder.copy, 0, kFirstBatchOffset + log.size()), frame));
    append(log, frame);
    log.resize(round_up(log.size()));
  }
  return log;
}

Result<> open_and_read(const Folder& folder) {
  const Store::Opened opened = CCR_TRY(Store::open(folder.path, {}));
  const Recovered& recovered = opened.recovered;
  const protocol::Index last = recovered.base.index + recovered.entries.size();
  return CCR_TRY(opened.store->snapshot(last))->walk([](BlockNumber, const uint8_t*) { return Result<>(); });
}

Result<> fuzz(ByteView input) {
  std::ignore = open_frame(kBatchFrame, 0, input);
  std::ignore = Batch::decode(input);
  if (const Result<Manifest> manifest = Manifest::decode(input))
    CCR_CHECK(Manifest::decode(manifest->encode().joined()));

  const Folder folder{fmt::format("/dev/shm/ccr-witness-fuzz-{:x}", random_id()), 1};
  CCR_TRY(make_private_directory(folder.path));
  CCR_TRY(open_file(folder.image(), O_WRONLY | O_CREAT));
  CCR_TRY(ManifestFile(folder).save({{folder.copy}, {.image_bytes = 2 * kBlockSize}}));
  AlignedBuffer buffer;
  // Opening waits for the segment's writer to close it.
  CCR_TRY(create_first_segment(folder).and_then([&](const Segment& segment) {
    return segment.file.write_durably(buffer.padded(log_from(input, folder)), kFirstBatchOffset);
  }));
  std::ignore = open_and_read(folder);
  return Store::destroy(folder.path);
}

}  // namespace
}  // namespace ccr::witness

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  CCR_CHECK(ccr::witness::fuzz({data, std::min(size, 16 * ccr::kKiB)}));
  return 0;
}
