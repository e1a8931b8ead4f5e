#include "backup/file.h"

#include "base/hash.h"
#include "base/json.h"
#include "control/client.h"
#include "net/frame.h"

namespace ccr::protocol {
CCR_JSON_FIELDS(Position, term, index, epoch, checksum, ends_epoch)
}

namespace ccr::backup {

CCR_JSON_FIELDS(Description, spec, epoch, unix_ms, slots, next_slot, position, exact_from, blocks_as_of)

namespace {

constexpr uint32_t kVersion = 1;
constexpr size_t kMaxBodySize = 3 * kMiB;
static_assert(kMaxBodySize > kBlockSize + kBlockSize / 4);

struct RecordHeader {
  Part part;
  uint32_t size;
  uint64_t number;
  uint64_t checksum;  // of this record and all before it
};

template <typename T>
std::span<uint8_t> bytes_of(T& value) {
  return {reinterpret_cast<uint8_t*>(&value), sizeof value};
}

uint64_t checksum_of(RecordHeader header, uint64_t previous, ByteView body) {
  header.checksum = previous;
  return checksum(body, checksum(bytes_of(header)));
}

Result<Description> parse_description(ByteView text) {
  const Json json = CCR_TRY(net::decode_json(text));
  Description description = CCR_TRY(
      reading_json("its description", [&]() -> Result<Description> { return json.get<Description>(); }));
  const auto is_used = [&](uint64_t slot) { return slot > 0 && slot < description.next_slot; };
  if (description.next_slot == 0 || description.next_slot >> (64 - kSlotShift) != 0 ||
      !std::ranges::all_of(description.slots, is_used) || description.spec.argv.empty()) {
    return fail("its description is malformed");
  }
  return description;
}

}  // namespace

void Description::stand_at(const protocol::Checkpoint& checkpoint) {
  position = checkpoint.position;
  epoch = position.epoch;
  next_slot = checkpoint.streams.next_slot();
  for (const auto& [gateway, stream] : checkpoint.streams.live()) slots.push_back(stream.slot);
}

Result<size_t> read_fully(const Source& source, std::span<uint8_t> to) {
  size_t done = 0;
  for (size_t count = 1; done < to.size() && count > 0; done += count)
    count = CCR_TRY(source(to.subspan(done)));
  return done;
}

Result<> FileWriter::write_head(const Head& head) {
  Bytes preamble;
  Writer writer(preamble);
  writer.raw(as_bytes(kPlainMagic));
  writer.fixed(kVersion);
  CCR_TRY(sink_(preamble));
  CCR_TRY(write(Part::kDescription, head.program.size(), as_bytes(json_text(head.description))));
  for (size_t done = 0; done < head.program.size(); done += kMiB) {
    const ByteView rest = ByteView(head.program).subspan(done);
    CCR_TRY(write(Part::kProgram, 0, rest.first(std::min<size_t>(rest.size(), kMiB))));
  }
  return {};
}

Result<> FileWriter::write(Part part, uint64_t number, ByteView body) {
  if (body.size() > kMaxBodySize) return fail("a record of {} bytes is too large for a backup", body.size());
  RecordHeader header{part, static_cast<uint32_t>(body.size()), number, 0};
  header.checksum = chain_ = checksum_of(header, chain_, body);
  CCR_TRY(sink_(bytes_of(header)));
  return body.empty() ? Result<>() : sink_(body);
}

Result<size_t> FileReader::fill(std::span<uint8_t> to) {
  const size_t done = CCR_TRY(read_fully(source_, to));
  offset_ += done;
  return done;
}

Result<> FileReader::read_exactly(std::span<uint8_t> to) {
  if (CCR_TRY(fill(to)) < to.size()) return fail("the backup is cut short at byte {}", offset_);
  return {};
}

Result<FileReader::Record> FileReader::read_record() {
  const uint64_t start = offset_;
  RecordHeader header{};
  CCR_TRY(read_exactly(bytes_of(header)));
  if (header.size <= kMaxBodySize) {
    Bytes body(header.size);
    CCR_TRY(read_exactly(body));
    chain_ = checksum_of(header, chain_, body);
    if (chain_ == header.checksum) return Record{header.part, header.number, std::move(body)};
  }
  return fail("the backup is damaged in the record at byte {}", start);
}

Result<Head> FileReader::read_head() {
  Bytes magic(kPlainMagic.size());
  if (CCR_TRY(fill(magic)) < magic.size() || as_text(magic) != kPlainMagic)
    return fail("it is not a ccr backup");
  uint32_t version = 0;
  CCR_TRY(read_exactly(bytes_of(version)));
  if (version != kVersion)
    return fail("the backup is of version {}, and this ccr reads version {}", version, kVersion);

  const Record first = CCR_TRY(read_record());
  if (first.part != Part::kDescription || first.number > control::kMaxProgramSize)
    return fail("the backup does not begin with a description");
  Head head{CCR_TRY(parse_description(first.body))};
  while (head.program.size() < first.number) {
    const Record piece = CCR_TRY(read_record());
    if (piece.part != Part::kProgram) break;
    append(head.program, piece.body);
  }
  if (sha256_hex(head.program) != head.description.spec.program_hash)
    return fail("the backup's program does not match its hash");
  block_count_ = head.description.spec.image_bytes / kBlockSize;
  return head;
}

Result<std::optional<Block>> FileReader::next_block() {
  if (ended_) return std::nullopt;
  Record record = CCR_TRY(read_record());
  if (record.part == Part::kBlock && record.number < block_count_)
    return Block{static_cast<BlockNumber>(record.number), std::move(record.body)};
  if (record.part != Part::kEnd) return fail("the backup has a stray record before byte {}", offset_);
  if (uint8_t more = 0; CCR_TRY(fill(bytes_of(more))) > 0)
    return fail("the backup goes on after its end, at byte {}", offset_ - 1);
  ended_ = true;
  return std::nullopt;
}

}  // namespace ccr::backup
