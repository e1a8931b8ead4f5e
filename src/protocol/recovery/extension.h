// What a recovery asks of a witness that must take entries from stopgap logs (W6). A plain value.
#pragma once

#include "protocol/replication/stretch.h"

namespace ccr::protocol::recovery {

struct Extension {
  Member witness;
  std::vector<Stretch> stretches;
  Mark least;            // unless they lead this far, the witness stays as it is
  bool dry_run = false;  // it fetches and checks the entries, and stores none
  Index released = 0;    // no history that goes on lacks those up to here, so they may be merged
};

}  // namespace ccr::protocol::recovery
