// What a host learns of disks from listings, and keeps (bug 606).
#include "directory/disk_map.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/json.h"
#include "host/known_disks.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using directory::DiskMap;
using directory::DiskVariety;
using directory::HostInfo;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Group = DiskMap::Group;
using Hosts = std::vector<HostInfo>;

HostInfo on(const std::string& name, const std::string& device, std::vector<std::string> lower = {},
            std::vector<std::string> behind_loops = {}) {
  return {.name = name,
          .roles = {protocol::Role::kWitness},
          .device = device,
          .lower_devices = std::move(lower),
          .behind_loops = std::move(behind_loops)};
}

class Disks : public ::testing::Test {
 protected:
  Disks() { std::filesystem::create_directory(folder_); }
  ~Disks() override { std::filesystem::remove_all(folder_); }

  // As a Roster does, through JSON as etcd does.
  protocol::SharedDisks see(const Hosts& hosts, const Group& dead = {}) {
    const Hosts listed = Json(hosts);
    Hosts answered = map_.hosts_to_ask(listed);
    std::erase_if(answered, [&](const HostInfo& host) { return dead.contains(host.name); });
    map_.learn(listed, answered);
    EXPECT_TRUE(!dead.empty() || map_.hosts_to_ask(listed).empty()) << "it would ask for ever";
    return map_.shared_disks(listed);
  }
  void restart() {
    must(host::save_known_disks(folder_, map_));
    map_ = host::load_known_disks(folder_);
  }

  const Path folder_ = std::filesystem::temp_directory_path() / fmt::format("disks-{:x}", random_id());
  DiskMap map_ = host::load_known_disks(folder_);
};

TEST_F(Disks, NeitherAnAbsenceNorARebootNorAnEmptyEtcdForgetsAnything) {
  EXPECT_TRUE(see({on("a", "1"), on("b", "1"), on("c", "2")}).count_as_one("a", "b"));
  EXPECT_TRUE(see({on("a", "1"), on("b", "1")}).count_as_one("a", "b"));
  restart();
  EXPECT_TRUE(see({}).count_as_one("a", "b"));
  EXPECT_TRUE(see({on("a", "rebooted")}).count_as_one("a", "b"));
  EXPECT_TRUE(see({on("a", "rebooted"), on("new", "rebooted")}).count_as_one("new", "b"));
  EXPECT_FALSE(see({}).count_as_one("a", "c"));
}

TEST_F(Disks, AnEntryFromBeforeARebootMakesNoSecondDisk) {
  EXPECT_FALSE(see({on("a", "1"), on("b", "1"), on("c", "1")}).has_another);
  EXPECT_TRUE(see({on("a", "rebooted"), on("b", "1"), on("c", "1")}, {"b", "c"}).count_as_one("a", "b"));
  EXPECT_FALSE(see({on("a", "rebooted"), on("b", "rebooted")}).has_another);
}

HostInfo of_last_release(const std::string& name, const std::string& device) {
  HostInfo host = on(name, device);
  host.version = "0.5.0";
  return host;
}

TEST_F(Disks, AnOlderHostsSubvolumeProvesNoSecondDiskOnItsMachine) {
  const HostInfo first = on("a", "boot 0:41", {"boot 8:0"}), second = on("b", "boot 0:42", {"boot 8:0"});
  EXPECT_TRUE(see({first, of_last_release("b", "boot 0:42")}).has_another);
  EXPECT_FALSE(see({first, second}).has_another);

  for (const char* device : {"boot 8:16", "elsewhere 0:42"}) {
    map_ = DiskMap();
    see({first, second, of_last_release("c", device)});
    EXPECT_TRUE(see({}).count_as_one("a", "b")) << device;
  }
}

TEST_F(Disks, HostsPartOnlyOnceBothAnswer) {
  see({on("a", "1"), on("b", "1"), on("c", "1"), on("d", "2")});
  EXPECT_TRUE(see({on("a", "3"), on("b", "1")}, {"b"}).count_as_one("a", "b"));
  EXPECT_THAT(see({on("a", "3"), on("b", "1")}).groups, ElementsAre(Group{"a", "c"}, Group{"b", "c"}));
  EXPECT_THAT(see({on("a", "3"), on("b", "1"), on("c", "1")}).groups, ElementsAre(Group{"b", "c"}));
}

TEST_F(Disks, ANewHostHearsOfTheOtherDiskFromOneThatRuns) {
  HostInfo old = on("a", "1");
  old.known_variety = DiskVariety::kDisks;
  see({old, on("b", "1")}, {"a"});
  EXPECT_FALSE(see({on("b", "1")}).has_another);
  see({old, on("b", "1")});
  EXPECT_TRUE(see({on("b", "1"), on("c", "1")}).count_as_one("b", "c"));
}

TEST_F(Disks, AHostThatSpansTwoDisksDoesNotJoinThem) {
  const Hosts hosts{on("a", "1"), on("both", "md", {"1", "2"}), on("c", "2")};
  EXPECT_FALSE(see({hosts[0], hosts[1]}).has_another);
  see(hosts);
  EXPECT_THAT(see(hosts).groups, ElementsAre(Group{"a", "both"}, Group{"both", "c"}));
}

TEST_F(Disks, AnOlderHostOnTheSameVolumeIsNoSecondDisk) {
  EXPECT_FALSE(see({on("old", "dm"), on("new", "dm", {"1"})}).has_another);
}

TEST_F(Disks, NeitherANotaryNorAHostThatNamesNoDeviceIsASecondDisk) {
  HostInfo notary = on("notary", "2");
  notary.roles.clear();
  EXPECT_FALSE(see({on("a", "1"), notary, on("old", "")}).has_another);
}

TEST_F(Disks, LoopDevicesAreDisksOnlyWhereThereIsNoSecondRealOne) {
  Hosts hosts{on("a", "loop0", {}, {"1"}), on("b", "loop0", {}, {"1"}), on("c", "loop1", {}, {"1"})};
  EXPECT_TRUE(see(hosts).count_as_one("a", "b"));
  EXPECT_FALSE(see(hosts).count_as_one("a", "c"));
  EXPECT_FALSE(directory::shared_disks(hosts).has_another);
  hosts.push_back(on("d", "2"));
  EXPECT_TRUE(see(hosts).count_as_one("a", "c"));
  hosts.pop_back();
  EXPECT_TRUE(see(hosts).count_as_one("a", "c"));
}

TEST_F(Disks, AFewAnswersDoForAFleet) {
  Hosts hosts;
  for (int index = 0; index < 400; ++index) hosts.push_back(on(std::to_string(index), "1"));
  EXPECT_THAT(map_.hosts_to_ask(hosts), IsEmpty());
  hosts.push_back(on("last", "2"));
  EXPECT_LT(map_.hosts_to_ask(hosts).size(), 12U);
  see(hosts);
  EXPECT_EQ(map_.variety(), DiskVariety::kDisks);
}

TEST_F(Disks, ADamagedFileStillShowsASecondDisk) {
  must(replace_file(folder_ / "known-disks", as_bytes("torn")));
  map_ = host::load_known_disks(folder_);
  EXPECT_TRUE(see({on("a", "1"), on("b", "1")}).count_as_one("a", "b"));
}

TEST_F(Disks, TheSampleStillReads) {
  EXPECT_EQ(host::load_known_disks(Path(CCR_SAMPLES) / "known-disks-v1"),
            DiskMap(DiskVariety::kDisks, {{"host0", "host1"}}));
}

}  // namespace
}  // namespace ccr::testing
