#include "codec/pages.h"

#include <algorithm>
#include <cmath>

#include "codec/fields.h"
#include "codec/narrow.h"
#include "codec/pointers.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

constexpr size_t kMaxBatchPages = 32;  // one zstd block, which stays in the cache
constexpr double kAlike = 0.05;
constexpr int kBatchesPerTrial = 32;
constexpr size_t kStrideOfSteps = kStrideUnit;  // which no records have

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
  Bytes records = Bytes(kMaxBatchPages * kPageSize + kFieldsSlack);
  Bytes columns = Bytes(kMaxBatchPages * kPageSize);
  Narrowed<Bytes> parts;
  Fields<Bytes> fields;
};

Scratch& thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

Simd simd() {
  static const Simd best = best_simd();
  return best;
}

void write_columns(ByteView records, size_t stride, Bytes& out) {
  Scratch& scratch = thread_scratch();
  to_columns(records, stride, scratch.columns.data());
  narrow(simd(), {scratch.columns.data(), records.size()}, records.size() / stride, scratch.parts);
  write_stream(scratch.parts.forms, Search::kRepeats, out);
  write_stream(scratch.parts.planes, Search::kFrequencies, out);
  write_stream(scratch.parts.noise, Search::kNothing, out);
  write_stream(scratch.parts.wide, Search::kFrequencies, out);
}

// Letters halve so quickly that it pays with any effort. Names and symbols recur, so as words they take about
// as few bytes as with Huffman codes, in a third of the time.
void write_field_letters(ByteView letters, bool compresses, Bytes& out) {
  if (!compresses) {
    const size_t start = out.size();
    write_stream(letters, Search::kWords, out);
    if (out.size() - start <= letters.size() * 5 / 8) return;
    out.resize(start);
  }
  write_stream(letters, Search::kBytes, out);
}

void write_fields(ByteView records, size_t stride, bool compresses, Bytes& out) {
  Fields<Bytes>& fields = thread_scratch().fields;
  pack_fields(simd(), records, stride, fields);
  begin_stored_stream(0, out);  // where columns have their forms
  write_stream(fields.numbers, Search::kNothing, out);
  write_field_letters(fields.letters, compresses, out);
}

std::span<uint8_t> gather(const Batch& batch, std::span<const WholePage> pages) {
  uint8_t* const start = thread_scratch().records.data();
  uint8_t* end = start;
  for (const size_t page : batch.pages) end = std::copy_n(pages[page].contents, kPageSize, end);
  return {start, end};
}

double share_of(size_t part, size_t whole) { return static_cast<double>(part) / static_cast<double>(whole); }

// Puts `other` in the place of what follows `start`, if it is smaller.
bool replace_if_smaller(const Bytes& other, size_t start, Bytes& out) {
  if (other.size() >= out.size() - start) return false;
  out.resize(start);
  append(out, other);
  return true;
}

Result<ByteView> read_steps(Reader& reader, size_t size) {
  Scratch& scratch = thread_scratch();
  const ByteView steps = CCR_TRY(read_stream(reader, size, scratch.records));
  if (steps.size() != size) return fail("a batch of pages is cut short");
  const std::span pointers(scratch.records.data(), size);
  if (steps.data() != pointers.data()) std::copy_n(steps.data(), size, pointers.data());
  steps_to_pointers(pointers);
  return pointers;
}

Result<ByteView> read_fields(Reader& reader, size_t size, size_t stride) {
  Scratch& scratch = thread_scratch();
  Fields<ByteView> fields;
  fields.numbers = CCR_TRY(read_stream(reader, 2 * size, scratch.fields.numbers));
  fields.letters = CCR_TRY(read_stream(reader, size, scratch.fields.letters));
  const std::span records(scratch.records.data(), size);
  if (!unpack_fields(simd(), fields, stride, records))
    return fail("the fields of a batch of pages are malformed");
  return records;
}

Result<ByteView> read_records(Reader& reader, size_t size, size_t stride) {
  if (stride == kStrideOfSteps) return read_steps(reader, size);
  if (stride < kMinStride || stride > kMaxStride) return fail("pages claim records of {} bytes", stride);
  Scratch& scratch = thread_scratch();
  Narrowed<ByteView> parts;
  parts.forms = CCR_TRY(read_stream(reader, size, scratch.parts.forms));
  if (parts.forms.empty()) return read_fields(reader, size, stride);
  parts.planes = CCR_TRY(read_stream(reader, size, scratch.parts.planes));
  parts.noise = CCR_TRY(read_stream(reader, size, scratch.parts.noise));
  parts.wide = CCR_TRY(read_stream(reader, size, scratch.parts.wide));
  const std::span columns(scratch.columns.data(), size);
  if (!widen(parts, size / stride, columns)) return fail("the columns of a batch of pages are malformed");
  from_columns(columns, stride, scratch.records.data());
  return ByteView(scratch.records.data(), size);
}

Result<> read_batch(Reader& reader, const Batch& batch, std::span<uint8_t* const> destinations,
                    std::span<const uint8_t*> places) {
  const ByteView bytes =
      CCR_TRY(batch.stride == 0 ? read_stream(reader, batch.size(), thread_scratch().records)
                                : read_records(reader, batch.size(), batch.stride));
  if (bytes.size() != batch.size()) return fail("a batch of pages is cut short");
  const bool is_in_scratch = bytes.data() == thread_scratch().records.data();
  const uint8_t* next = bytes.data();
  for (const size_t page : batch.pages) {
    if (is_in_scratch) std::copy_n(next, kPageSize, destinations[page]);
    places[page] = is_in_scratch ? destinations[page] : next;
    next += kPageSize;
  }
  return {};
}

}  // namespace

bool PageWriter::Trial::holds_for(double new_share) {
  return std::abs(new_share - share) <= kAlike * new_share && --uses_left > 0;
}

void PageWriter::write(std::span<const WholePage> pages, Packing packing, Bytes& out) {
  if (pages.empty()) return;
  const size_t start = out.size();
  write_list(pages, false, packing, out);
  if (!packing.may_use_steps || std::ranges::none_of(pages, has_pointers, &WholePage::contents)) return;
  const double share = share_of(out.size() - start, pages.size() * kPageSize);
  if (against_steps_.holds_for(share)) return;
  Bytes steps;
  write_list(pages, true, packing, steps);
  against_steps_ = {share, replace_if_smaller(steps, start, out) ? 0 : kBatchesPerTrial};
}

void PageWriter::write_list(std::span<const WholePage> pages, bool uses_steps, Packing packing, Bytes& out) {
  Bytes stride_units;
  for (const WholePage& page : pages)
    stride_units.push_back((uses_steps ? kStrideOfSteps : page.stride) / kStrideUnit);
  write_stream(stride_units, packing.compresses ? Search::kRepeats : Search::kNothing, out);
  for (const Batch& batch : make_batches(stride_units)) {
    const bool looks_random =
        std::ranges::all_of(batch.pages, [&](size_t page) { return pages[page].looks_random; });
    if (uses_steps) {
      const std::span<uint8_t> bytes = gather(batch, pages);
      pointers_to_steps(bytes);
      write_stream(bytes, Search::kRepeats, out);
    } else if (batch.stride != 0) {
      write_records(gather(batch, pages), batch.stride, packing, out);
    } else if (packing.compresses && (!looks_random || --random_batches_left_ <= 0)) {
      const size_t start = out.size();
      write_stream(gather(batch, pages), Search::kRepeats, out);
      if (looks_random)
        random_batches_left_ = out.size() - start >= batch.size() ? static_cast<int>(batch.pages.size()) : 0;
    } else {
      begin_stored_stream(batch.size(), out);
      for (const size_t page : batch.pages) append(out, {pages[page].contents, kPageSize});
    }
  }
}

void PageWriter::write_records(ByteView records, size_t stride, Packing packing, Bytes& out) {
  if (!packing.may_use_fields) return write_columns(records, stride, out);
  const size_t start = out.size();
  write_fields(records, stride, packing.compresses, out);
  const double share = share_of(out.size() - start, records.size());
  if (!packing.compresses || (stride == fields_stride_ && against_columns_.holds_for(share))) return;
  Bytes columns;
  write_columns(records, stride, columns);
  fields_stride_ = stride;
  against_columns_ = {share, replace_if_smaller(columns, start, out) ? 0 : kBatchesPerTrial};
}

Result<std::vector<const uint8_t*>> find_pages(Reader& reader, std::span<uint8_t* const> destinations) {
  std::vector<const uint8_t*> places(destinations.size());
  if (destinations.empty()) return places;
  Bytes scratch;
  const ByteView stride_units = CCR_TRY(read_stream(reader, destinations.size(), scratch));
  if (stride_units.size() != destinations.size()) return fail("a list of pages is cut short");
  for (const Batch& batch : make_batches(stride_units))
    CCR_TRY(read_batch(reader, batch, destinations, places));
  return places;
}

Result<> read_pages(Reader& reader, std::span<uint8_t* const> destinations) {
  const std::vector<const uint8_t*> places = CCR_TRY(find_pages(reader, destinations));
  for (size_t page = 0; page < places.size(); ++page) {
    if (places[page] != destinations[page]) std::copy_n(places[page], kPageSize, destinations[page]);
  }
  return {};
}

}  // namespace ccr::codec
