#include "gateway/estate.h"

#include <sys/stat.h>

#include "base/file.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/mapping.h"
#include "base/wire.h"

namespace ccr::gateway {
namespace {

constexpr uint64_t kMagic = 0x7461747365726363;  // "ccrestat"
constexpr uint64_t kVersion = 1;
constexpr uint64_t kMaxIndexBytes = 256 * kMiB;
constexpr size_t kInlineBelow = 4 * kKiB;  // larger pieces are not copied twice

struct Header {
  uint64_t magic;
  uint64_t version;
  uint64_t index_bytes;
  uint64_t checksum;
};

struct Encoder {
  void piece(const Blob& bytes) {
    writer.varint(bytes.size());
    bytes.size() < kInlineBelow ? writer.raw(bytes.view()) : large.push_back(bytes.view());
  }
  void pieces(const std::vector<Blob>& all) {
    writer.varint(all.size());
    for (const Blob& bytes : all) piece(bytes);
  }

  Bytes index;
  Writer writer{index};
  std::vector<ByteView> large;
};

struct Decoder {
  Blob piece() {
    const uint64_t size = index.varint();
    return file.slice((size < kInlineBelow ? index : large).raw(size));
  }
  std::vector<Blob> pieces() {
    std::vector<Blob> all;
    for (uint64_t count = index.varint(); count > 0 && index.ok(); --count) all.push_back(piece());
    return all;
  }

  Blob file;
  Reader index;
  Reader large;
};

void encode(const Estate& estate, Encoder& to) {
  const protocol::GatewayStream::Saved& stream = estate.stream;
  to.writer.sized(as_bytes(json_text(stream.record)));
  for (const uint64_t number : {stream.id, stream.progress, stream.progress_term, stream.next_connection,
                                stream.output_received, stream.input_begin})
    to.writer.varint(number);
  to.pieces(stream.input);
  to.writer.varint(estate.clients.size());
  for (const ClientState& client : estate.clients) {
    to.writer.varint(client.id);
    to.writer.sized(as_bytes(client.peer));
    for (const bool flag : {client.input_ended, client.output_ended, client.guest_closed})
      to.writer.varint(flag ? 1 : 0);
    to.writer.varint(client.window_bytes);
    to.piece(client.held_input);
    to.pieces(client.unsent_output);
  }
}

Result<Estate> decode(Decoder& from) {
  Estate estate;
  protocol::GatewayStream::Saved& stream = estate.stream;
  stream.record = CCR_TRY(reading_json("the old gateway's record", [&]() -> Result<protocol::Record> {
    return Json::parse(as_text(from.index.sized())).get<protocol::Record>();
  }));
  for (uint64_t* number : {&stream.id, &stream.progress, &stream.progress_term, &stream.next_connection,
                           &stream.output_received, &stream.input_begin})
    *number = from.index.varint();
  stream.input = from.pieces();
  for (uint64_t count = from.index.varint(); count > 0 && from.index.ok(); --count) {
    ClientState& client = estate.clients.emplace_back();
    client.id = from.index.varint();
    client.peer = as_text(from.index.sized());
    for (bool* flag : {&client.input_ended, &client.output_ended, &client.guest_closed})
      *flag = from.index.varint() != 0;
    client.window_bytes = from.index.varint();
    client.held_input = from.piece();
    client.unsent_output = from.pieces();
  }
  if (!from.index.finished() || !from.large.finished()) return fail("the old gateway's state is malformed");
  return estate;
}

}  // namespace

Result<Fd> write_estate(const Estate& estate) {
  Encoder encoder;
  encode(estate, encoder);
  if (encoder.index.size() > kMaxIndexBytes) return fail("there is too much state to hand over");
  Bytes header;
  Writer(header).fixed(Header{kMagic, kVersion, encoder.index.size(), checksum(encoder.index)});
  encoder.large.insert(encoder.large.begin(), {header, encoder.index});

  Fd file(::memfd_create("ccr-estate", MFD_CLOEXEC));
  if (!file) return fail_errno("cannot make a file in memory");
  uint64_t offset = 0;
  for (const ByteView part : encoder.large)
    CCR_TRY(write_at(file.get(), part, std::exchange(offset, offset + part.size())));
  return file;
}

Result<Estate> read_estate(int file) {
  struct stat status{};
  if (::fstat(file, &status) != 0) return fail_errno("cannot read the old gateway's state");
  const auto mapping = std::make_shared<const Mapping>(CCR_TRY(Mapping::map(file, status.st_size)));
  const Blob whole(mapping, {mapping->data(), mapping->size()});
  Reader reader(whole.view());
  const auto header = reader.fixed<Header>();
  if (header.magic == kMagic && header.version > kVersion)
    return fail("the old gateway's state has version {}, and this ccr reads up to {}", header.version,
                kVersion);
  const ByteView index = reader.raw(header.index_bytes);
  if (header.magic != kMagic || !reader.ok() || index.size() > kMaxIndexBytes ||
      checksum(index) != header.checksum)
    return fail("the old gateway's state is damaged");
  Decoder decoder{whole, Reader(index), Reader(reader.rest())};
  return decode(decoder);
}

}  // namespace ccr::gateway
