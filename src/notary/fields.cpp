#include "notary/fields.h"

#include <map>

#include "base/json.h"
#include "net/frame.h"

namespace ccr::notary {

using protocol::Mark;
using protocol::NotaryEntry;
using protocol::Record;

constexpr size_t kMaxRecentRecords = 128;
constexpr size_t kMaxRecentBytes = 8 * kKiB;  // of each

enum class State : uint8_t { kOpen, kDeleted, kFenced };  // of an entry

void write_mark(Writer& writer, const Mark& mark) {
  writer.varint(mark.term);
  writer.varint(mark.index);
}

Mark read_mark(Reader& reader) { return {reader.varint(), reader.varint()}; }

void write_rank(Writer& writer, const protocol::Rank& rank) {
  writer.varint(rank.first);
  writer.varint(rank.second);
}

protocol::Rank read_rank(Reader& reader) { return {reader.varint(), reader.varint()}; }

// A round sends one record to each notary in turn.
void write_record(Writer& writer, const Record& record) {
  thread_local std::optional<Record> last;
  thread_local std::string text;
  if (last != record) {
    text = json_text(record);
    last = record;
  }
  writer.sized(as_bytes(text));
}

void write_record(Writer& writer, const std::optional<Record>& record) {
  record ? write_record(writer, *record) : writer.sized({});
}

// Each of a workload's copies has its record signed, and then tells of the seal.
std::optional<Record> read_record(Reader& reader) {
  thread_local std::map<std::string, Record, std::less<>> recent;
  const ByteView text = reader.sized();
  if (text.empty()) return std::nullopt;
  if (const auto known = recent.find(as_text(text)); known != recent.end()) return known->second;
  if (recent.size() >= kMaxRecentRecords) recent.clear();
  if (text.size() <= kMaxRecordBytes) {
    Result<Record> record = reading_json(
        "a record", [&]() -> Result<Record> { return CCR_TRY(net::decode_json(text)).get<Record>(); });
    if (record && record->spec.id != 0) {
      if (text.size() <= kMaxRecentBytes) recent.emplace(as_text(text), *record);
      return std::move(*record);
    }
  }
  reader.reject();
  return std::nullopt;
}

void write_entry(Writer& writer, const NotaryEntry& entry) {
  write_record(writer, entry.record);
  writer.fixed(entry.is_sealed);
  writer.varint(entry.note_generation);
  write_mark(writer, entry.note);
  writer.fixed(entry.is_deleted ? State::kDeleted : entry.fence ? State::kFenced : State::kOpen);
  if (entry.fence) write_rank(writer, *entry.fence);
}

NotaryEntry read_entry(Reader& reader) {
  NotaryEntry entry{.record = read_record(reader),
                    .is_sealed = read_flag(reader),
                    .note_generation = reader.varint(),
                    .note = read_mark(reader)};
  const auto state = reader.fixed<State>();
  if (state > State::kFenced) reader.reject();
  entry.is_deleted = state == State::kDeleted;
  if (state == State::kFenced) entry.fence = read_rank(reader);
  return entry;
}

bool read_flag(Reader& reader) {
  const auto byte = reader.fixed<uint8_t>();
  if (byte > 1) reader.reject();
  return byte == 1;
}

}  // namespace ccr::notary
