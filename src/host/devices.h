// What the kernel says lies beneath a folder: through mounts, partitions, device-mapper, md, btrfs, ZFS,
// overlays and loop devices. A host asks once, as it starts. It blocks.
#pragma once

#include <set>
#include <string>

#include "base/file.h"

namespace ccr::host {

// Each name is MAJOR:MINOR, or a word for what has no number. They mean nothing on another kernel.
struct Devices {
  std::string own;              // the first folder's file system, or for a partition its whole disk
  std::set<std::string> lower;  // all others, down to any loop device
  std::set<std::string> behind_loops;
};

// Where the kernel tells of itself. Only tests have others.
struct KernelFiles {
  Path block_devices = "/sys/dev/block";
  Path mounts = "/proc/self/mountinfo";
};

// The first folder must exist. What cannot be seen from this process's mounts is left out.
Result<Devices> find_devices(const std::vector<Path>& folders, const KernelFiles& kernel = {});

}  // namespace ccr::host
