// Reads the log back: its end, when a copy is opened, and its entries in order, for a merge or a snapshot.
#pragma once

#include <deque>
#include <functional>

#include "witness/segment.h"

namespace ccr::witness {

// Where the entries after a checkpoint are: in this segment or later, with this serial or a higher one.
struct LogStart {
  SegmentNumber segment = 0;
  Serial serial = 0;
};

struct SegmentSummary {
  SegmentNumber number = 0;
  uint64_t bytes = 0;
  protocol::Index last_index = 0;  // every entry with a higher index is in a later segment
};

struct LogEnd {
  LogState state;
  Cuts cuts;
  std::deque<protocol::Position> unreleased;
  std::deque<SegmentSummary> segments;  // the last one is `current`
  Segment current;
  std::vector<SegmentNumber> merged;    // files from before the start
  std::optional<SegmentNumber> unused;  // a file after the last, which must go before the log is written
};

// Reads only as far back as the release mark. What it returns is durable. A batch that is not whole counts as
// torn if it is the last thing written, and as damage otherwise.
Result<LogEnd> recover_log(const Folder& folder, const LogStart& start, const protocol::Position& checkpoint);

struct LogRange {
  LogStart start;
  Cuts cuts;
  protocol::Position after;
  protocol::Index through = 0;  // durable
};

// Calls `visit` for each entry of the range that no cut dropped. Returns where the rest of the log starts.
Result<LogStart> read_entries(const Folder& folder, const LogRange& range, Pace& pace,
                              const std::function<Result<>(const protocol::Entry&)>& visit);

struct FoundEntry {
  protocol::Position position;
  LogStart rest_of_log;
};
// The range may start at any segment up to the one that has it.
Result<FoundEntry> find_last_entry(const Folder& folder, const LogRange& range, Pace& pace);

struct EntryPlace {
  SegmentNumber segment = 0;
  uint64_t offset = 0;
  uint64_t size = 0;  // with its header
};
struct PlacedEntry {
  protocol::Entry entry;
  EntryPlace place;
  Serial serial;
};
// All of a segment's entries, if it need not be read. Several threads call it at once.
using Recall = std::function<std::optional<std::vector<PlacedEntry>>(SegmentNumber)>;
using PlacedVisit = std::function<Result<>(const protocol::Entry&, const EntryPlace&)>;
Result<LogStart> read_placed_entries(const Folder& folder, const LogRange& range, Pace& pace,
                                     const PlacedVisit& visit, const Recall& recall = {});
Result<protocol::Entry> reread_entry(const Folder& folder, protocol::Index index, const EntryPlace& place,
                                     AlignedBuffer& buffer, Pace& pace);

}  // namespace ccr::witness
