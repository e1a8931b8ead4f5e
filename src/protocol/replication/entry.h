// The unit of replication. An epoch is one entry, or several when it is large; only the last ends it.
#pragma once

#include "base/bytes.h"
#include "base/error.h"
#include "base/wire.h"
#include "protocol/record/record.h"
#include "protocol/replication/kept.h"

namespace ccr::protocol {

inline constexpr size_t kMaxEntryBody = 2 * kMiB;

// A place in a workload's history. The checksum covers all that came before it.
struct Position {
  Term term = 0;
  Index index = 0;
  uint64_t epoch = 0;  // how many have ended
  uint64_t checksum = 0;
  uint64_t ends_epoch = 1;

  Mark mark() const { return {term, index}; }
  bool operator==(const Position&) const = default;
};

// What an entry tells an archive. No replica needs it.
struct Annotation {
  Duration unix_time{};  // when the entry was made; 0 if it has no annotation
  ByteView arrivals{};   // the kOpen events that were fed since the last entry
};

struct Entry {
  Position position;
  uint64_t previous_checksum = 0;
  Blob body;       // the encoded delta, sized, any annotation, and the compressed stream update
  Kept spilled{};  // in its place, in a Log
  bool has_spilled_streams = false;

  static Entry after(const Position& previous, Term term, bool ends_epoch, ByteView pages, ByteView streams,
                     const Annotation& annotation = {});
  bool follows(const Position& previous) const;

  size_t size() const { return body.size() + spilled.size(); }
  bool is_spilled() const { return spilled.size() != 0; }
  Entry without_body() const { return {position, previous_checksum, {}}; }
  Entry spilled_to(Kept kept) const {
    return {position, previous_checksum, {}, std::move(kept), !streams().empty()};
  }
  Result<Entry> read_back() const;  // with its body, which the rest need

  bool matches_checksum() const;
  ByteView pages() const;    // for codec::Decoder
  ByteView streams() const;  // for Streams::apply
  Annotation annotation() const;
};

// On the wire and on disk, an entry is this header and then its body.
inline constexpr size_t kEntryHeaderSize = 40;
void write_header(Writer& writer, const Entry& entry);
// Keeps the body as Reader::keep does, and checks the size cap and the checksum.
Result<Entry> read_entry(Reader& reader);

}  // namespace ccr::protocol
