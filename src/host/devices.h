// What the kernel says lies beneath a folder: through mounts, partitions, device-mapper, md, btrfs, ZFS,
// overlays and loop devices. A host asks of its own folders once, as it starts. The calls block.
#pragma once

#include <set>
#include <string>

#include "base/file.h"
#include "directory/nodes.h"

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
  Path boot_id = "/proc/sys/kernel/random/boot_id";
};

// The first folder must exist. What cannot be seen from this process's mounts is left out.
Result<Devices> find_devices(const std::vector<Path>& folders, const KernelFiles& kernel = {});
// Puts them in a host's entry, after the boot's id: a name holds only on one kernel, and until it reboots.
void name_devices(const Devices& devices, directory::HostInfo& host, const KernelFiles& kernel = {});
// A host before 0.6.0 names only its top device, so two volumes on one disk would be remembered as two disks.
// If it runs on this kernel, this adds the rest to its entry.
void look_beneath_older_host(directory::HostInfo& host, const KernelFiles& kernel = {});

}  // namespace ccr::host
