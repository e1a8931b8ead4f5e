// Stacks of devices that a test cannot build, as a made-up sysfs shows them. tests/system has real ones.
#include "host/devices.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/hash.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
namespace fs = std::filesystem;

struct Place {
  explicit Place(const Path& path) {
    struct statx status{};
    CCR_CHECK(::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) == 0);
    number = fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
    mount = status.stx_mnt_id;
  }

  std::string number;
  uint64_t mount;
};

class Devices : public ::testing::Test {
 protected:
  Devices() { fs::create_directories(root_ / "block"); }
  ~Devices() override { fs::remove_all(root_); }

  void write(const Path& path, const std::string& line) {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << line << "\n";
  }
  void add_device(const Path& name, const std::string& number) {
    write(name / "dev", number);
    if (name.has_parent_path()) write(name / "partition", "1");
    fs::create_directory_symlink(root_ / name, root_ / "block" / number);
  }
  void add_slave(const Path& upper, const Path& lower) {
    fs::create_directories(root_ / upper / "slaves");
    fs::create_directory_symlink(root_ / lower, root_ / upper / "slaves" / lower.filename());
  }
  void mount_as(const std::string& tail) {
    write("mounts",
          fmt::format("{0}1 1 0:1 / /other rw - zfs other rw\n{0} 1 0:1 / /a\\040b rw shared:1 - {1}",
                      here_.mount, tail));
  }
  host::Devices find(const std::vector<Path>& folders) {
    return must(host::find_devices(folders, {root_ / "block", root_ / "mounts"}));
  }

  const Path root_ = fs::temp_directory_path() / fmt::format("devices {:x}", random_id());
  const Place here_{fs::temp_directory_path()};
  const Place other_{"/proc"};
};

TEST_F(Devices, APartitionIsItsDisk) {
  add_device("sda", "800:0");
  add_device("sda/sda1", here_.number);
  EXPECT_EQ(find({root_}).own, "800:0");
  EXPECT_THAT(find({root_}).lower, IsEmpty());
}

TEST_F(Devices, AVolumeOnAMirrorIsAllThatLiesBeneath) {
  add_device("sda", "800:0");
  add_device("sda/sda2", "800:2");
  add_device("sdb", "800:16");
  add_device("md0", "900:0");
  add_device("md0/md0p1", "900:1");
  add_device("dm-0", here_.number);
  add_slave("dm-0", "md0/md0p1");
  add_slave("md0", "sda/sda2");
  add_slave("md0", "sdb");
  EXPECT_EQ(find({root_}).own, here_.number);
  EXPECT_THAT(find({root_}).lower, ElementsAre("800:0", "800:16", "900:0"));
}

TEST_F(Devices, OlderHostsOnTwoVolumesOfOneDiskShareIt) {
  add_device("sda", "800:0");
  write("boot", "this");
  const auto older_host = [&](const std::string& boot, const std::string& number) {
    add_device("dm-" + number, number);
    add_slave("dm-" + number, "sda");
    directory::HostInfo host{.version = "0.5.0", .device = boot + " " + number};
    host::look_beneath_older_host(host, {root_ / "block", root_ / "mounts", root_ / "boot"});
    return host;
  };
  const directory::HostInfo first = older_host("this", "900:1");
  EXPECT_TRUE(first.shares_disk_with(older_host("this", "900:2")));
  EXPECT_FALSE(first.shares_disk_with(older_host("another", "900:3")));
}

TEST_F(Devices, ContainersWithTheirOwnBootIdsOrNoneShareADisk) {
  const auto container = [&](const std::string& boot_file) {
    directory::HostInfo host;
    must(host::DeviceNames({root_}, {root_ / "block", root_ / "mounts", root_ / boot_file}).put_in(host));
    return host;
  };
  write("first", "one");
  write("second", "another");
  EXPECT_TRUE(container("first").shares_disk_with(container("second")));
  EXPECT_TRUE(container("first").shares_disk_with(container("hidden")));
}

TEST_F(Devices, ALoopDeviceLeadsToItsFileEvenIfThatWasDeleted) {
  add_device("loop0", here_.number);
  for (const char* file : {"/proc/version", "/proc/image (deleted)"}) {
    write("loop0/loop/backing_file", file);
    EXPECT_THAT(find({root_}).lower, IsEmpty());
    EXPECT_THAT(find({root_}).behind_loops, ElementsAre(other_.number));
  }
}

TEST_F(Devices, AnOverlayIsItsUpperFolder) {
  fs::create_directory_symlink("/proc", root_ / "upper");
  std::string escaped = root_ / "upper";
  escaped.replace(escaped.rfind(' '), 1, "\\040");
  mount_as(fmt::format("overlay  rw,lowerdir=/sys,upperdir={},workdir=/none", escaped));
  EXPECT_THAT(find({root_}).lower, ElementsAre(other_.number));
  mount_as("overlay overlay rw,lowerdir=/sys,upperdir=/outside/the/container");
  EXPECT_THAT(find({root_}).lower, ElementsAre("overlay"));
}

TEST_F(Devices, ADatasetIsItsPool) {
  mount_as("zfs tank/ccr/host1 rw,xattr");
  EXPECT_THAT(find({root_}).lower, ElementsAre("zfs tank"));
}

TEST_F(Devices, AFolderWithinMayLieElsewhereOrBeMissing) {
  fs::create_directory_symlink("/proc", root_ / "witness");
  EXPECT_THAT(find({root_, root_ / "witness", root_ / "stopgaps"}).lower, ElementsAre(other_.number));
  EXPECT_FALSE(host::find_devices({root_ / "stopgaps"}));
}

}  // namespace
}  // namespace ccr::testing
