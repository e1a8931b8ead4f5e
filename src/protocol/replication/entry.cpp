#include "protocol/replication/entry.h"

#include "base/hash.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kEndsEpochBit = uint64_t{1} << 63;
constexpr uint8_t kAnnotated = 0;  // as a stream it would be empty, and empty updates are left out

struct Header {
  uint64_t checksum;  // of the other fields and the body
  uint64_t previous_checksum;
  uint64_t index;
  uint64_t epoch_and_end;
  uint32_t term;
  uint32_t body_size;
};
static_assert(sizeof(Header) == kEntryHeaderSize);

Header header_of(const Entry& entry) {
  const Position& position = entry.position;
  return {position.checksum,
          entry.previous_checksum,
          position.index,
          position.epoch | (position.ends_epoch != 0 ? kEndsEpochBit : 0),
          static_cast<uint32_t>(position.term),
          static_cast<uint32_t>(entry.body.size())};
}

uint64_t checksum_of(const Header& header, ByteView body) {
  const ByteView fields(reinterpret_cast<const uint8_t*>(&header), sizeof header);
  return checksum(fields.subspan(sizeof header.checksum), checksum(body));
}

// Leaves the reader at the stream updates.
Annotation read_annotation(Reader& body) {
  body.sized();
  if (body.remaining() == 0 || Reader(body).fixed<uint8_t>() != kAnnotated) return {};
  body.raw(sizeof kAnnotated);
  return {Duration(body.fixed<int64_t>()), body.sized()};
}

}  // namespace

Entry Entry::after(const Position& previous, Term term, bool ends_epoch, ByteView pages, ByteView streams,
                   const Annotation& annotation) {
  Bytes body;
  body.reserve(pages.size() + annotation.arrivals.size() + streams.size() + 3 * sizeof(uint64_t));
  Writer writer(body);
  writer.sized(pages);
  if (annotation.unix_time != 0ns) {
    writer.fixed(kAnnotated);
    writer.fixed<int64_t>(annotation.unix_time.count());
    writer.sized(annotation.arrivals);
  }
  writer.raw(streams);
  CCR_CHECK(body.size() <= kMaxEntryBody && term <= UINT32_MAX);

  const uint64_t ended = ends_epoch ? 1 : 0;
  Entry entry{
      {term, previous.index + 1, previous.epoch + ended, 0, ended}, previous.checksum, Blob(std::move(body))};
  entry.position.checksum = checksum_of(header_of(entry), entry.body.view());
  return entry;
}

bool Entry::follows(const Position& previous) const {
  return position.index == previous.index + 1 && previous_checksum == previous.checksum;
}

Result<Entry> Entry::read_back() const {
  if (!is_spilled()) return *this;
  return spilled.read().map([&](Blob bytes) { return Entry{position, previous_checksum, std::move(bytes)}; });
}

bool Entry::matches_checksum() const {
  return checksum_of(header_of(*this), body.view()) == position.checksum;
}

ByteView Entry::pages() const { return Reader(body.view()).sized(); }

ByteView Entry::streams() const {
  Reader reader(body.view());
  read_annotation(reader);
  return reader.rest();
}

Annotation Entry::annotation() const {
  Reader reader(body.view());
  return read_annotation(reader);
}

void write_header(Writer& writer, const Entry& entry) { writer.fixed(header_of(entry)); }

Result<Entry> read_entry(Reader& reader) {
  const auto header = reader.fixed<Header>();
  if (header.body_size > kMaxEntryBody) return fail("an entry of {} bytes is too large", header.body_size);
  const ByteView body = reader.raw(header.body_size);
  if (!reader.ok()) return fail("an entry is cut short");
  if (checksum_of(header, body) != header.checksum) return fail("entry {} fails its checksum", header.index);
  const Position position{header.term, header.index, header.epoch_and_end & ~kEndsEpochBit, header.checksum,
                          header.epoch_and_end >> 63};
  return Entry{position, header.previous_checksum, reader.keep(body)};
}

}  // namespace ccr::protocol
