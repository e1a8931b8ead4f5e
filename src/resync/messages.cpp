#include "resync/messages.h"

#include <algorithm>

#include "base/hash.h"
#include "base/heap.h"
#include "image/quick_block.h"
#include "net/large_parts.h"

namespace ccr::resync {
namespace {

constexpr uint32_t kMagic = 0x79736572;  // "resy"
constexpr uint16_t kVersion = 1;
constexpr size_t kMaxCheckpointSize = 4 * kGiB;
constexpr size_t kMaxLineageSize = kGiB;
constexpr net::Version kFirstLinkWithLineages = 5;
constexpr size_t kMaxReasonSize = 200;

struct Header {
  uint32_t magic;
  uint16_t version;
  uint16_t kind;
  uint64_t checksum;  // of the header with 0 here, and the body
  uint64_t value;
  BlockNumber first;
  uint32_t count;
};
static_assert(sizeof(Header) == 32);

ByteView bytes_of(const Header& header) { return {reinterpret_cast<const uint8_t*>(&header), sizeof header}; }

uint64_t checksum_of(Header header, ByteView body) {
  header.checksum = 0;
  return checksum(bytes_of(header), checksum(body));
}

std::string printable_line(ByteView text) {
  std::string line(as_text(text.first(std::min(text.size(), kMaxReasonSize))));
  std::ranges::replace_if(line, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return line;
}

}  // namespace

Result<> send(net::BlockingLink& link, const Message& message) {
  Header header{kMagic,        kVersion,     static_cast<uint16_t>(message.kind), 0, message.value,
                message.first, message.count};
  header.checksum = checksum_of(header, message.body);
  return link.send({bytes_of(header), message.body});
}

Result<Message> receive_any(net::BlockingLink& link) {
  Reader reader(CCR_TRY(link.receive()));
  const auto header = reader.fixed<Header>();
  const ByteView body = reader.rest();
  if (header.magic != kMagic) return fail("the peer sent something other than a resync message");
  if (header.version != kVersion) return fail("resync version {} is not known here", header.version);
  if (header.checksum != checksum_of(header, body)) return fail("a resync message fails its checksum");
  if (header.kind > static_cast<uint16_t>(Kind::kLineage))
    return fail("unknown resync message {}", header.kind);
  const Message message{static_cast<Kind>(header.kind), header.value, header.first, header.count, body};
  if (message.kind == Kind::kFailed) return fail("the other end gave up: {}", printable_line(body));
  return message;
}

Result<Message> expect(net::BlockingLink& link, Kind kind) {
  const Message message = CCR_TRY(receive_any(link));
  if (message.kind != kind) return unexpected_message(message);
  return message;
}

tl::unexpected<Error> unexpected_message(const Message& message) {
  return fail("resync message {} is out of place", static_cast<int>(message.kind));
}

void report_failure(net::BlockingLink& link, const Error& error) {
  std::ignore = send(link, {.kind = Kind::kFailed, .body = as_bytes(error.message)});
}

Result<> send_seed(net::BlockingLink& link, const protocol::Checkpoint& checkpoint, BlockNumber block_count) {
  Rope saved;
  CCR_TRY(checkpoint.save(saved));
  CCR_TRY(send(link, {.kind = Kind::kSeed, .value = saved.checksum(), .count = block_count}));
  return net::send_large(link, saved.parts());
}

Result<protocol::Checkpoint> receive_checkpoint(net::BlockingLink& link, const Message& seed) {
  const Bytes saved = CCR_TRY(link.receive_large(kMaxCheckpointSize));
  if (checksum(saved) != seed.value) return fail("the checkpoint fails its checksum");
  return protocol::Checkpoint::load(saved, forget_pages);
}

bool knows_lineages(const net::BlockingLink& link) { return link.version() >= kFirstLinkWithLineages; }

Result<> send_lineage(net::BlockingLink& link, const image::Lineage& lineage) {
  CCR_TRY(send(link, {Kind::kLineage}));
  return link.send_large(lineage.encode());
}

Result<image::Lineage> receive_lineage(net::BlockingLink& link, BlockNumber block_count) {
  return image::Lineage::decode(CCR_TRY(link.receive_large(kMaxLineageSize)), block_count);
}

void write_block(const uint8_t* contents, const codec::PageSet& kept, Bytes& body,
                 const codec::PageSet& among) {
  body.clear();
  Writer(body).fixed(kept);
  codec::encode_block(contents, among & ~kept, body);
}

void write_quick_block(const uint8_t* contents, const codec::PageSet& pages, const codec::PageSet& kept,
                       Bytes& body) {
  body.clear();
  Writer(body).fixed(kept);
  image::encode_quick_block(contents, pages, body);
}

Result<image::BlockRun> read_blocks(const Message& message, BlockNumber block_count) {
  image::BlockRun run{message.first, message.count, message.value};
  run.is_quick = message.kind == Kind::kQuickBlock;
  Reader reader(message.body);
  if (!message.body.empty()) {
    run.kept = reader.fixed<codec::PageSet>();
    run.encoded = Blob::copy_of(reader.rest());
  }
  if (!reader.ok() || !run.fits(block_count)) return fail("malformed run of blocks at {}", run.first);
  return run;
}

Bytes write_hashes(const image::PageHashes& hashes) {
  Bytes body;
  Writer writer(body);
  writer.fixed(hashes.pages);
  for (size_t page = 0; page < kPagesPerBlock; ++page) {
    if (hashes.pages[page]) writer.fixed(hashes.hashes[page]);
  }
  return body;
}

Result<image::PageHashes> read_hashes(ByteView body) {
  Reader reader(body);
  image::PageHashes hashes{reader.fixed<codec::PageSet>()};
  for (size_t page = 0; page < kPagesPerBlock; ++page) {
    if (hashes.pages[page]) hashes.hashes[page] = reader.fixed<image::PageHashes::Hash>();
  }
  if (!reader.finished()) return fail("malformed page hashes");
  return hashes;
}

}  // namespace ccr::resync
