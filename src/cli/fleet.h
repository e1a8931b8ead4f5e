// A fleet as one TOML file, and how a cluster differs from it. docs/commands.md describes the file.
#pragma once

#include "cli/blueprint.h"
#include "cli/settings.h"
#include "directory/files_notes.h"

namespace ccr::cli {

// Checks every workload, and its program. By name.
Result<std::vector<Blueprint>> read_fleet(const Path& file);

struct FleetPlan {
  std::vector<Blueprint> missing;
  std::vector<Blueprint> outdated;
  std::vector<Change> changes;           // after any upgrade
  std::vector<protocol::Spec> unlisted;  // running, but not in the file
  std::vector<std::string> conflicts;    // one line for each that differs in what cannot change
  size_t unchanged = 0;
};

// Which workloads may be upgraded.
enum class Upgrades : uint8_t { kNone, kThoseThatDiffer, kAlsoAllWithFiles };

FleetPlan plan_fleet(const std::vector<Blueprint>& wanted, const std::vector<protocol::Spec>& running,
                     const std::vector<directory::FilesNote>& files = {},
                     Upgrades upgrades = Upgrades::kNone);

}  // namespace ccr::cli
