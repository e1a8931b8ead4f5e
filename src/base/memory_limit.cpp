#include "base/memory_limit.h"

#include <algorithm>
#include <fstream>

namespace ccr {
namespace {

// A container may have its own group mounted at the top, and then the longer paths do not exist.
uint64_t least_along(const Path& mount, const Path& group, const char* file) {
  uint64_t least = UINT64_MAX;
  for (Path path = group.relative_path();; path = path.parent_path()) {
    if (uint64_t limit = 0; std::ifstream(mount / path / file) >> limit) least = std::min(least, limit);
    if (path.empty()) return least;
  }
}

}  // namespace

// Each line is ID:CONTROLLERS:GROUP, and that of version 2 names no controller. See cgroups(7).
uint64_t read_memory_limit(const Path& root) {
  const Path mounts = root / "sys/fs/cgroup";
  uint64_t least = UINT64_MAX;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, group);) {
    if (controllers.empty()) least = std::min(least, least_along(mounts, group, "memory.max"));
    if (controllers == "memory")
      least = std::min(least, least_along(mounts / "memory", group, "memory.limit_in_bytes"));
  }
  return least;
}

uint64_t memory_limit() {
  static const uint64_t limit = read_memory_limit("/");
  return limit;
}

}  // namespace ccr
