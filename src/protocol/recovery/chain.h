// The way from a witness's log into stopgap logs (W6). A pure function.
#pragma once

#include "protocol/replication/stretch.h"

namespace ccr::protocol::recovery {

// The stretches that lead on from an entry of a witness's log.
struct Chain {
  Position start;
  std::vector<Stretch> stretches;
};

// It drops no entry up to `kept`, which that log must have.
Chain find_chain(const Log& log, Index kept, const std::vector<Stretch>& all);

}  // namespace ccr::protocol::recovery
