// When an archive needs a new base, and from which witness. A pure function; journal/archive.md has the
// reasons.
#pragma once

#include "archive/base_writer.h"
#include "archive/feed.h"

namespace ccr::archive {

struct Witness {
  protocol::Member member;
  WitnessState state;
};

struct BasePlan {
  protocol::Member witness;
  // Its image as the last merge left it, which costs only the reading. Otherwise it replays its log, as for a
  // backup.
  bool as_stored = false;
  bool is_first = false;  // of its era
};

// `witnesses` are in sync, and the best comes first. After damage a base must need nothing that is stored.
std::optional<BasePlan> plan_base(const LogHeader& last, const std::optional<Base>& newest,
                                  std::vector<Witness> witnesses, std::optional<Duration> keep,
                                  bool is_damaged = false);

}  // namespace ccr::archive
