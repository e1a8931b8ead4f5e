#include "protocol/tcp/table.h"

#include <algorithm>

#include "base/hash.h"

namespace ccr::protocol::tcp {
namespace {

constexpr uint32_t kMagic = 0x54524343;  // CCRT
constexpr uint8_t kVersion = 1;
constexpr uint64_t kMaxSavedBytes = 64 * kGiB;
constexpr uint64_t kMaxOffset = uint64_t{1} << 62;
constexpr uint8_t kNoScale = 0xff;

// The fields that a change has. The common ones fit in a varint's first byte.
enum Field : uint64_t {
  kConsumed = 1 << 0,
  kAcknowledged = 1 << 1,
  kMarked = 1 << 2,
  kStatus = 1 << 3,
  kInputNote = 1 << 4,
  kOutputNote = 1 << 5,
  kForgotten = 1 << 6,
  kParked = 1 << 7,
  kStored = 1 << 8,
  kHandshake = 1 << 9,
  kDestination = 1 << 10,
  kAllFields = (1 << 11) - 1,
};

uint64_t bit(bool is_set, Field field) { return is_set ? uint64_t{field} : 0; }

uint64_t fields_of(const Change& change) {
  return bit(change.consumed != 0, kConsumed) | bit(change.acknowledged != 0, kAcknowledged) |
         bit(change.marked != 0, kMarked) | bit(change.status.has_value(), kStatus) |
         bit(change.input_note.has_value(), kInputNote) | bit(change.output_note.has_value(), kOutputNote) |
         bit(change.is_forgotten, kForgotten) | bit(!change.parked.empty(), kParked) |
         bit(!change.stored.empty(), kStored) | bit(change.handshake.has_value(), kHandshake) |
         bit(change.destination.has_value(), kDestination);
}

void write_status(Writer& writer, const Status& status) {
  writer.fixed<uint8_t>(static_cast<int>(status.phase) | static_cast<int>(status.ending) << 3 |
                        status.was_open << 5 | status.input_ended << 6);
  writer.fixed(status.error);
}

Status read_status(Reader& reader) {
  const auto bits = reader.fixed<uint8_t>();
  const Status status{.phase = static_cast<Phase>(bits & 7),
                      .ending = static_cast<Ending>(bits >> 3 & 3),
                      .was_open = (bits & 1 << 5) != 0,
                      .input_ended = (bits & 1 << 6) != 0,
                      .error = reader.fixed<uint8_t>()};
  if (status.phase > Phase::kReset || status.ending > Ending::kClosed || bits >> 7 != 0) reader.reject();
  return status;
}

void write_handshake(Writer& writer, const Handshake& handshake) {
  writer.sized(handshake.tuple.peer.wire());
  writer.fixed(handshake.tuple.peer_port);
  writer.fixed(handshake.tuple.own_port);
  writer.fixed(handshake.own_first);
  writer.fixed(handshake.peer_first);
  writer.fixed(handshake.mss);
  writer.fixed(handshake.peer_scale.value_or(kNoScale));
  writer.fixed<uint8_t>(handshake.has_sack);
}

Handshake read_handshake(Reader& reader) {
  Handshake handshake;
  const ByteView peer = reader.sized();
  if (peer.size() != 4 && peer.size() != 16) return reader.reject(), handshake;
  handshake.tuple = {Ip::from_wire(peer), reader.fixed<uint16_t>(), reader.fixed<uint16_t>()};
  handshake.own_first = reader.fixed<uint32_t>();
  handshake.peer_first = reader.fixed<uint32_t>();
  handshake.mss = reader.fixed<uint16_t>();
  if (const auto scale = reader.fixed<uint8_t>(); scale != kNoScale) handshake.peer_scale = scale;
  handshake.has_sack = reader.fixed<uint8_t>() != 0;
  if (handshake.mss < kLeastMss || handshake.peer_scale > kMaxScale) reader.reject();
  return handshake;
}

Change read_change(Reader& reader, ConnectionId last) {
  Change change{.id = last + reader.varint()};
  const uint64_t fields = reader.varint();
  if (change.id <= last || fields == 0 || fields > kAllFields) reader.reject();
  if ((fields & kConsumed) != 0) change.consumed = reader.varint();
  if ((fields & kAcknowledged) != 0) change.acknowledged = reader.varint();
  if ((fields & kMarked) != 0) change.marked = reader.varint();
  if ((fields & kStatus) != 0) change.status = read_status(reader);
  if ((fields & kInputNote) != 0) change.input_note = reader.varint();
  if ((fields & kOutputNote) != 0) change.output_note = reader.varint();
  if ((fields & kParked) != 0) change.parked = reader.sized();
  if ((fields & kStored) != 0) change.stored = reader.sized();
  if ((fields & kHandshake) != 0) change.handshake = read_handshake(reader);
  if ((fields & kDestination) != 0) change.destination = as_text(reader.sized());
  change.is_forgotten = (fields & kForgotten) != 0;
  return change;
}

bool fits(uint64_t offset, uint64_t increase) { return increase <= kMaxOffset - offset; }

void slide(PieceRun& run, uint64_t dropped, ByteView pushed, const OnCopied& on_copied) {
  run.drop_before(run.begin() + dropped);
  while (!pushed.empty()) {
    const ByteView part = pushed.first(std::min(pushed.size(), kMiB));
    pushed = pushed.subspan(part.size());
    run.push_summed(part);
    if (on_copied) on_copied(part);
  }
}

}  // namespace

void ChangeWriter::add(const Change& change) {
  const uint64_t fields = fields_of(change);
  if (fields == 0) return;
  add_head(change, fields);
  for (const ByteView bytes : {change.parked, change.stored}) {
    if (!bytes.empty()) Writer(rope_.tail()).sized(bytes);
  }
  add_rest(change);
}

void ChangeWriter::add(ConnectionId id, const ConnectionRecord& record) {
  const Change change{.id = id,
                      .consumed = record.input.begin(),
                      .acknowledged = record.output.begin(),
                      .marked = record.resumes_at,
                      .status = record.status,
                      .input_note = record.input_note,
                      .output_note = record.output_note,
                      .handshake = record.handshake,
                      .destination = record.destination};
  add_head(change,
           fields_of(change) | bit(!record.input.empty(), kParked) | bit(!record.output.empty(), kStored));
  for (const PieceRun* run : {&record.input, &record.output}) {
    if (!run->empty()) Writer(rope_.tail()).varint(run->size());
    run->share_with(rope_);
  }
  add_rest(change);
}

Bytes ChangeWriter::finish() {
  CCR_CHECK(rope_.size() == rope_.tail().size());
  return std::move(rope_.tail());
}

void ChangeWriter::add_head(const Change& change, uint64_t fields) {
  CCR_CHECK(change.id > last_);
  Writer writer(rope_.tail());
  if (last_ == 0) writer.fixed(kVersion);
  writer.varint(change.id - std::exchange(last_, change.id));
  writer.varint(fields);
  for (const uint64_t increase : {change.consumed, change.acknowledged, change.marked}) {
    if (increase != 0) writer.varint(increase);
  }
  if (change.status) write_status(writer, *change.status);
  if (change.input_note) writer.varint(*change.input_note);
  if (change.output_note) writer.varint(*change.output_note);
}

void ChangeWriter::add_rest(const Change& change) {
  Writer writer(rope_.tail());
  if (change.handshake) write_handshake(writer, *change.handshake);
  if (change.destination) writer.sized(as_bytes(*change.destination));
}

Result<> Table::apply(ByteView changes, const OnCopied& on_copied) {
  if (changes.empty()) return {};
  Reader reader(changes);
  if (const auto version = reader.fixed<uint8_t>(); version != kVersion)
    return fail("the connections' changes have version {}, and this ccr reads {}", version, kVersion);
  for (ConnectionId last = 0; reader.remaining() > 0;) {
    const Change change = read_change(reader, last);
    if (!reader.ok() || !apply(change, on_copied))
      return fail("the change of connection {} is malformed", change.id);
    last = change.id;
  }
  return {};
}

bool Table::apply(const Change& change, const OnCopied& on_copied) {
  auto found = records_.find(change.id);
  if (found == records_.end()) {
    if (!change.handshake || change.id > kLocalConnectionMask) return false;
    found = records_.try_emplace(change.id).first;
    if (!is_outbound(change.id)) next_id_ = std::max(next_id_, change.id + 1);
  }
  ConnectionRecord& record = found->second;
  if (!fits(record.input.begin(), change.consumed) || !fits(record.output.begin(), change.acknowledged) ||
      !fits(record.resumes_at, change.marked) || change.destination.value_or("").size() > kMaxDestination)
    return false;
  held_bytes_ -= record.input.size() + record.output.size();
  if (change.is_forgotten) return records_.erase(found), true;
  const uint64_t received = record.input.end();
  slide(record.input, change.consumed, change.parked, on_copied);
  slide(record.output, change.acknowledged, change.stored, on_copied);
  record.resumes_at += change.marked;
  held_bytes_ += record.input.size() + record.output.size();
  if (record.input.end() != received) {
    if (record.status.input_ended) return false;
    std::shift_right(record.earlier_ends.begin(), record.earlier_ends.end(), 1);
    record.earlier_ends.front() = received;
  }
  if (change.status) record.status = *change.status;
  if (change.input_note) record.input_note = *change.input_note;
  if (change.output_note) record.output_note = *change.output_note;
  if (change.handshake) record.handshake = *change.handshake;
  if (change.destination) record.destination = *change.destination;
  return record.input.size() <= kWindow && record.resumes_at <= record.output.end();
}

Result<> Table::check(uint64_t most_stored_bytes) const {
  for (const auto& [id, record] : records_) {
    const uint64_t count = std::min(record.output.size(), most_stored_bytes);
    most_stored_bytes -= count;
    if (!record.input.is_sound(0, record.input.end()) ||
        (count > 0 && !record.output.is_sound(0, record.output.begin() + count)))
      return fail("the bytes that it holds for connection {} have changed in its memory", id);
  }
  return {};
}

// A saved table is the changes that make it from nothing.
Rope Table::save() const {
  ChangeWriter changes;
  for (const auto& [id, record] : records_) changes.add(id, record);
  Rope saved;
  Writer writer(saved.tail());
  writer.fixed(kMagic);
  writer.fixed(kVersion);
  writer.varint(next_id_);
  writer.varint(changes.size());
  saved.append(changes.rope());
  writer.fixed(saved.checksum());
  return saved;
}

Result<Table> Table::load(ByteView saved, const OnCopied& on_copied) {
  Reader reader(saved);
  if (reader.fixed<uint32_t>() != kMagic) return fail("this is no table of connections");
  if (const auto version = reader.fixed<uint8_t>(); version != kVersion)
    return fail("the table of connections has version {}, and this ccr reads {}", version, kVersion);
  Table table;
  table.next_id_ = reader.varint();
  const ByteView changes = reader.sized();
  const ByteView covered = saved.first(saved.size() - reader.remaining());
  if (saved.size() > kMaxSavedBytes || reader.fixed<uint64_t>() != checksum(covered) || !reader.finished() ||
      table.next_id_ == 0 || table.next_id_ > kOutboundBit)
    return fail("the table of connections is damaged");
  CCR_TRY(table.apply(changes, on_copied));
  return table;
}

}  // namespace ccr::protocol::tcp
