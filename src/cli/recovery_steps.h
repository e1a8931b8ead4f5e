// The one plan of `ccr recover`, which a dry run prints and a real run carries out. The calls block.
#pragma once

#include "cli/cases.h"

namespace ccr::cli {

struct Salvage {
  std::string address;
  protocol::CopyId damaged = 0;
  control::CopyReport saved;  // as rehearsed, with an id that no copy has
};

// What would take copies further than they are.
struct Repairs {
  std::vector<control::Extension> extensions;  // each leads to its `least`
  std::vector<Salvage> salvages;
  std::string findings;          // clauses on the copies that are unusable
  std::optional<Error> failure;  // of a step that might have saved more
};

// Has hosts read all that those repairs would, and changes nothing. The evidence is then as after them.
Repairs rehearse_repairs(const Cluster& cluster, Case& found, bool force);

struct Plan {
  Recovery recovery;
  Repairs repairs{};  // only of the copies that it goes on from
};

// It changes nothing, and is forced only if every running host has given all that it holds. As below, ESTALE
// means that the case must be gathered again.
Result<Plan> make_plan(const Cluster& cluster, Case& found, bool force, const std::string& side);

// Fails unless each copy gets as far as was planned. The record then names any that were salvaged.
Result<> make_repairs(const Cluster& cluster, Plan& plan);

}  // namespace ccr::cli
