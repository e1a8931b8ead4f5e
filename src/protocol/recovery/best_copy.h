// Which copy `ccr recover --force` goes on from. Pure functions.
#pragma once

#include "protocol/recovery/evidence.h"

namespace ccr::protocol::recovery {

// A whole copy, and any bridge of 0.4.0 that takes it further. It points into the evidence.
struct Source {
  const CopyAnswer* copy = nullptr;
  const CopyAnswer* bridge = nullptr;

  const CopyAnswer& end() const { return bridge != nullptr ? *bridge : *copy; }
};

// A copy in the middle of a large epoch reports only the term that it has accepted.
inline Mark mark_of(const CopyAnswer& copy) { return copy.whole.value_or(Mark{copy.term, copy.index}); }

// Whether it has an entry of the term that was halted for lacking replies. Its mark then proves nothing.
bool stems_from_rollback(const Record& last, const CopyAnswer& copy);

// The report of the record's bridge, if that and its lapsed witness are here, and could be put together.
const CopyAnswer* usable_bridge(const Evidence& evidence, const Record& record);
// Freeing a disk may be all that such a bridge needs, so the operator must hear of it before using force.
std::string describe_spoilt_bridges(const Evidence& evidence);

// Whether the workload went two ways in that generation, before it had notaries.
bool has_forked(const Evidence& evidence, uint64_t generation);
// What force may choose from. If whole copies have gone two ways it needs `side`, the host of one of them.
Result<Evidence> keep_side(Evidence evidence, const Record& last, const std::string& side);

Result<Source> most_advanced_source(const Evidence& evidence, const Record& last);
// The copies that may be deleted once `best` goes on.
std::vector<CopyId> find_outdone(const Evidence& evidence, const Record& last, const Source& best);

}  // namespace ccr::protocol::recovery
