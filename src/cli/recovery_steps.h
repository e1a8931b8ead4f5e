// The one plan of `ccr recover`, which a dry run prints and a real run carries out. The calls block.
#pragma once

#include "cli/cases.h"
#include "control/extension.h"
#include "protocol/recovery/fence.h"

namespace ccr::cli {

using protocol::recovery::Fence;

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

// Has hosts read all that those repairs would, and changes nothing. The evidence is then as after them. Here
// and below, ESTALE means that the case must be gathered again.
Result<Repairs> rehearse_repairs(const Cluster& cluster, Case& found, bool force);

struct Plan {
  Recovery recovery;
  Repairs repairs{};  // only of the copies that it goes on from
  Fence fence{};      // only if it is forced
};

// It changes nothing, and is forced only if every running host has given all that it holds.
Result<Plan> make_plan(const Cluster& cluster, Case& found, bool force, const std::string& side);

// The new copy, if it gets as far as was rehearsed.
Result<protocol::Member> make_salvage(const Cluster& cluster, const Salvage& salvage);

// All that comes before the record is written. It fails unless each copy gets as far as was planned. The
// record then names any that were salvaged.
Result<> take_steps(const Cluster& cluster, Plan& plan);

}  // namespace ccr::cli
