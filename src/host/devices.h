// What the kernel says lies beneath a folder: through mounts, partitions, device-mapper, md, btrfs, ZFS,
// overlays and loop devices. The calls block.
#pragma once

#include <set>
#include <string>

#include "base/file.h"
#include "directory/nodes.h"
#include "host/chores.h"

namespace ccr::notary {
class Service;
}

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
  Path clock_offsets = "/proc/self/timens_offsets";
};

// The first folder must exist. What cannot be seen from this process's mounts is left out.
Result<Devices> find_devices(const std::vector<Path>& folders, const KernelFiles& kernel = {});

// Names the devices beneath a host's folders, again and again, since a volume can move while it is in use.
//
// A number holds only on one kernel, so each name begins with that kernel's. It has two: its boot id, which a
// container may hide or replace, and the nanosecond at which it started, which moves when its clock is set.
class DeviceNames {
 public:
  explicit DeviceNames(std::vector<Path> folders, KernelFiles kernel = {})
      : folders_(std::move(folders)), kernel_(std::move(kernel)) {}

  Result<> put_in(directory::HostInfo& host);  // fails if it may have missed some

 private:
  std::vector<Path> folders_;
  KernelFiles kernel_;
  std::vector<std::string> starts_;  // the last two, since its neighbours see a new one at other moments
};

// Has the notary tell that rack and those devices from now on. The chore keeps them up to date.
Result<Chores::Chore> watch_devices(DeviceNames names, const std::string& rack, notary::Service& notary);

// A host before 0.6.0 names only its top device, so two volumes on one disk would be remembered as two disks.
// If it runs on this kernel, this adds the rest to its entry.
void look_beneath_older_host(directory::HostInfo& host, const KernelFiles& kernel = {});

}  // namespace ccr::host
