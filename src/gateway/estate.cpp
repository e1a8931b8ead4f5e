#include "gateway/estate.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/mapping.h"
#include "base/wire.h"

namespace ccr::gateway {
namespace {

constexpr uint64_t kMagic = 0x7461747365726363;  // "ccrestat"
constexpr uint64_t kVersion = 4;
constexpr uint64_t kVersionWithoutReadAhead = 3;  // which 0.6.0 reads. It takes held input for one event
constexpr uint64_t kVersionWithoutNotaries = 2;   // which 0.4.0 reads
constexpr uint64_t kMaxIndexBytes = 256 * kMiB;
constexpr size_t kInlineBelow = 4 * kKiB;  // larger pieces are not copied twice

struct Header {
  uint64_t magic;
  uint64_t version;
  uint64_t index_bytes;
  uint64_t checksum;
};

struct Decoder {
  Blob piece() {
    const uint64_t size = index.varint();
    if (size < kInlineBelow) return file.slice(index.raw(size));
    Reader whole(file.view());
    whole.raw(index.varint());
    const ByteView bytes = whole.raw(size);
    within_file &= whole.ok();
    return file.slice(bytes);
  }
  std::vector<Blob> pieces() {
    std::vector<Blob> all;
    for (uint64_t count = index.varint(); count > 0 && index.ok(); --count) all.push_back(piece());
    return all;
  }

  Blob file;
  Reader index;
  uint64_t version;
  bool within_file = true;
};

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
    if (from.version < 3) continue;
    const uint64_t dial = from.index.varint();
    if (dial > static_cast<uint64_t>(Dial::kAwaitingHeader)) from.index.reject();
    client.dial = static_cast<Dial>(dial);
    client.flow = {from.index.varint(), from.index.varint(), from.index.varint() != 0,
                   from.index.varint() != 0};
  }
  if (!from.index.finished() || !from.within_file) return fail("the old gateway's state is malformed");
  return estate;
}

uint64_t version_for(const Estate& estate) {
  const auto was_read_ahead = [](const ClientState& one) { return one.held_input.size() > kMaxEventData; };
  if (std::ranges::any_of(estate.clients, was_read_ahead)) return kVersion;
  if (std::ranges::count(estate.clients, Dial::kAwaitingHeader, &ClientState::dial) > 0)
    return kVersionWithoutReadAhead;
  return estate.stream.record.has_notaries() ? kVersionWithoutReadAhead : kVersionWithoutNotaries;
}

}  // namespace

class EstateFile::Encoder {
 public:
  Encoder(EstateFile& file, Bytes& index) : file_(file), index_(index) {}

  Result<> encode(const Estate& estate, uint64_t version) {
    const protocol::GatewayStream::Saved& stream = estate.stream;
    index_.sized(as_bytes(json_text(stream.record)));
    for (const uint64_t number : {stream.id, stream.progress, stream.progress_term, stream.next_connection,
                                  stream.output_received, stream.input_begin})
      index_.varint(number);
    CCR_TRY(pieces(stream.input));
    index_.varint(estate.clients.size());
    for (const ClientState& client : estate.clients) {
      index_.varint(client.id);
      index_.sized(as_bytes(client.peer));
      for (const bool flag : {client.input_ended, client.output_ended, client.guest_closed})
        index_.varint(flag ? 1 : 0);
      index_.varint(client.window_bytes);
      CCR_TRY(piece(client.held_input));
      CCR_TRY(pieces(client.unsent_output));
      if (version < 3) continue;
      const Flow& flow = client.flow;
      for (const uint64_t number : {static_cast<uint64_t>(client.dial), flow.input_credit, flow.output_taken,
                                    uint64_t{flow.guest_shut}, uint64_t{flow.was_reset}})
        index_.varint(number);
    }
    return {};
  }

 private:
  Result<> piece(const Blob& bytes) {
    index_.varint(bytes.size());
    if (bytes.size() < kInlineBelow) {
      index_.raw(bytes.view());
    } else {
      index_.varint(CCR_TRY(file_.place(bytes)));
    }
    return {};
  }
  Result<> pieces(const std::vector<Blob>& all) {
    index_.varint(all.size());
    for (const Blob& bytes : all) CCR_TRY(piece(bytes));
    return {};
  }

  EstateFile& file_;
  Writer index_;
};

EstateFile::EstateFile(Fd file) : file_(std::move(file)), size_(sizeof(Header)) {}

Result<std::shared_ptr<EstateFile>> EstateFile::create() {
  Fd file(::memfd_create("ccr-estate", MFD_CLOEXEC));
  if (!file) return fail_errno("cannot make a file in memory");
  return std::shared_ptr<EstateFile>(new EstateFile(std::move(file)));
}

// Returns where the piece begins in the file.
Result<uint64_t> EstateFile::place(const Blob& piece) {
  Stored& stored = stored_[piece.view().data() + piece.size()];
  if (stored.piece.size() < piece.size()) {
    CCR_TRY(write_at(file_.get(), piece.view(), size_));
    size_ += piece.size();
    stored = {piece, size_};
  }
  return stored.end - piece.size();
}

Result<uint64_t> EstateFile::store_ahead(const Blob& piece) {
  const uint64_t before = size_;
  if (piece.size() >= kInlineBelow) CCR_TRY(place(piece));
  return size_ - before;
}

Result<Fd> EstateFile::finish(const Estate& estate) {
  Bytes index;
  const uint64_t version = version_for(estate);
  CCR_TRY(Encoder(*this, index).encode(estate, version));
  if (index.size() > kMaxIndexBytes) return fail("there is too much state to hand over");
  Bytes header;
  Writer(header).fixed(Header{kMagic, version, index.size(), checksum(index)});
  CCR_TRY(write_at(file_.get(), index, size_));
  CCR_TRY(write_at(file_.get(), header, 0));
  Fd copy(::fcntl(file_.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("cannot pass on the file in memory");
  return copy;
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
  if (header.magic == kMagic && header.version < kVersionWithoutNotaries)
    return fail("upgrade the old gateway to ccr 0.4 first");
  reader.raw(whole.size() - sizeof header - header.index_bytes);
  const ByteView index = reader.raw(header.index_bytes);
  if (header.magic != kMagic || !reader.ok() || index.size() > kMaxIndexBytes ||
      checksum(index) != header.checksum)
    return fail("the old gateway's state is damaged");
  Decoder decoder{whole, Reader(index), header.version};
  return decode(decoder);
}

}  // namespace ccr::gateway
