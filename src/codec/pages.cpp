#include "codec/pages.h"

#include <algorithm>

#include "codec/columns.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

constexpr size_t kMaxBatchPages = 32;  // one zstd block, which stays in the cache

struct Batch {
  size_t stride;
  std::vector<size_t> pages;  // places in the list

  size_t size() const { return pages.size() * kPageSize; }
};

// The writer and the reader both derive the batches from each page's stride.
std::vector<Batch> make_batches(ByteView stride_units) {
  std::vector<Batch> batches;
  for (size_t page = 0; page < stride_units.size(); ++page) {
    const size_t stride = stride_units[page] * kStrideUnit;
    auto open = std::ranges::find_if(batches, [&](const Batch& batch) {
      return batch.stride == stride && batch.pages.size() < kMaxBatchPages;
    });
    if (open == batches.end()) open = batches.insert(open, {stride, {}});
    open->pages.push_back(page);
  }
  return batches;
}

struct Scratch {
  Bytes records = Bytes(kMaxBatchPages * kPageSize);
  Bytes columns = Bytes(kMaxBatchPages * kPageSize);
};

Scratch& thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

ByteView gather(const Batch& batch, std::span<const WholePage> pages) {
  Scratch& scratch = thread_scratch();
  uint8_t* end = scratch.records.data();
  for (const size_t page : batch.pages) end = std::copy_n(pages[page].contents, kPageSize, end);
  const ByteView records(scratch.records.data(), end);
  if (batch.stride == 0) return records;
  to_columns(records, batch.stride, scratch.columns.data());
  return {scratch.columns.data(), records.size()};
}

Result<> read_batch(Reader& reader, const Batch& batch, std::span<uint8_t* const> destinations) {
  if (batch.stride != 0 && (batch.stride < kMinStride || batch.stride > kMaxStride)) {
    return fail("pages claim records of {} bytes", batch.stride);
  }
  Scratch& scratch = thread_scratch();
  const ByteView bytes = CCR_TRY(read_stream(reader, batch.size(), scratch.columns));
  if (bytes.size() != batch.size()) return fail("a batch of pages is cut short");
  const uint8_t* next = bytes.data();
  if (batch.stride != 0) {
    from_columns(bytes, batch.stride, scratch.records.data());
    next = scratch.records.data();
  }
  for (const size_t page : batch.pages) {
    std::copy_n(next, kPageSize, destinations[page]);
    next += kPageSize;
  }
  return {};
}

}  // namespace

void write_pages(std::span<const WholePage> pages, Packing packing, Bytes& out) {
  if (pages.empty()) return;
  Bytes stride_units;
  for (const WholePage& page : pages) stride_units.push_back(page.stride / kStrideUnit);
  write_stream(stride_units, out);
  const auto write = packing == Packing::kStored ? write_stored_stream : write_stream;
  for (const Batch& batch : make_batches(stride_units)) write(gather(batch, pages), out);
}

Result<> read_pages(Reader& reader, std::span<uint8_t* const> destinations) {
  if (destinations.empty()) return {};
  Bytes scratch;
  const ByteView stride_units = CCR_TRY(read_stream(reader, destinations.size(), scratch));
  if (stride_units.size() != destinations.size()) return fail("a list of pages is cut short");
  for (const Batch& batch : make_batches(stride_units)) CCR_TRY(read_batch(reader, batch, destinations));
  return {};
}

}  // namespace ccr::codec
