// Which records and copies a forced recovery leaves behind, and which of those copies may be deleted.
#pragma once

#include <algorithm>

#include "protocol/record/record.h"

namespace ccr::protocol {

// How far a forced record's version and term go past those reported. Any number of swaps may have applied
// unseen, and their copies must still find it the newer.
inline constexpr uint64_t kForcedMargin = 100;

// Whether etcd has gone back past the forced recovery behind `known`, if that was seen before `stored` was
// read. No quorum can find that out, since the two generations need share no notary. So whoever knows it
// swaps `known` in again (N7).
inline bool overrules(const Record& known, const Record& stored) {
  if (!known.has_notaries() || generation_of(known) <= generation_of(stored)) return false;
  return stored.has_notaries() || known.generation > stored.generation;
}

// Whether a gateway must put a record that it serves on its disk, in place of `kept`, which may be null.
// Notaries keep the order within a generation, but not that of generations, nor that of records without them
// (N7).
inline bool must_remember(const Record& served, const Record* kept) {
  if (kept == nullptr)
    return generation_of(served) != 0 || !served.has_notaries() || served.notarised_at != 0;
  return rank_of(served) > rank_of(*kept) &&
         (generation_of(served) != generation_of(*kept) || !kept->has_notaries());
}

// Whether a forced recovery since `known`, or one that has beaten the one behind `known`, has gone on without
// that copy. A copy that has lost its record must count as of generation 0. The folder that force took
// learns of that before any primary does, so one that is named and learns later is another with the same id.
inline bool passes_over(const Record& stored, const Record& known, CopyId copy) {
  const bool is_namesake = known.version != 0 && (stored.primary.id != 0 || stored.floor != Mark());
  return (stored.generation_id > known.generation_id || stored.generation > known.generation) &&
         (is_namesake || !stored.names(copy));
}

// Whether the forced recovery after that generation saw that the copy holds no more than the one that it
// took. Ask only of a copy that was open then: a folder that is put back later may have the same id, and hold
// more.
inline bool is_outdone(const Record& stored, uint64_t generation, CopyId copy) {
  return stored.generation == generation + 1 && std::ranges::count(stored.outdone, copy) > 0;
}

}  // namespace ccr::protocol
