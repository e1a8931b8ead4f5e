// A process's copy of the list of hosts must equal a whole read, whatever happened in between.
#include <gmock/gmock.h>

#include <random>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using directory::HostInfo;
namespace keys = directory::keys;
namespace txn = directory::txn;

class HostLists : public ::testing::Test {
 protected:
  void list(const std::string& name, const std::string& rack = "a", uint64_t primaries = 0) {
    const std::string value = directory::encode_value(
        HostInfo{.name = name, .roles = {protocol::Role::kWitness}, .rack = rack, .primaries = primaries});
    must(writer->etcd().commit(
        {.then = {txn::put(keys::kHosts + name, value), txn::put(keys::rack(rack) + name, value)}}));
  }
  void unlist(const std::string& name, const std::string& rack = "a") {
    must(writer->etcd().commit(
        {.then = {txn::erase(keys::kHosts + name), txn::erase(keys::rack(rack) + name)}}));
  }
  std::vector<HostInfo> read_whole() const {
    return must(must(directory::Directory::open(etcd.config))->hosts());
  }
  std::set<std::string> racks_nearby() {
    std::set<std::string> racks;
    for (const HostInfo& host : must(reader->hosts_nearby())) racks.insert(host.rack);
    return racks;
  }

  TestEtcd etcd;
  std::shared_ptr<directory::Directory> writer = etcd.directory;
  std::unique_ptr<directory::Directory> reader = must(directory::Directory::open(etcd.config));
};

TEST_F(HostLists, FollowRandomChanges) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): it must replay
  for (uint64_t step = 0; step < 100; ++step) {
    for (uint64_t changes = random() % 3; changes > 0; --changes) {
      const std::string name = fmt::format("h{}", random() % 6);
      const uint64_t kind = random() % 4;
      if (kind == 0) unlist(name);
      if (kind == 1) must(writer->set_draining(name, random() % 2 == 0));
      if (kind > 1) list(name, "a", step);
    }
    const std::vector<HostInfo> whole = read_whole();
    ASSERT_EQ(must(reader->hosts()), whole);
    ASSERT_EQ(must(reader->hosts("a")), whole);
  }
}

TEST_F(HostLists, OnlyWhoeverAllowsItGetsAnOldOne) {
  list("a1");
  EXPECT_EQ(must(reader->hosts("", 1h)).size(), 1);
  list("a2");
  EXPECT_EQ(must(reader->hosts("", 1h)).size(), 1);
  EXPECT_EQ(must(reader->hosts()).size(), 2);
}

// The new history has as many hosts and a higher revision, so neither shows the restore.
TEST_F(HostLists, ARestoredEtcdIsReadWhole) {
  list("a1", "a", 1);
  list("a2");
  const Path backup = etcd.back_up();
  list("a1", "a", 2);
  for (int read = 0; read < 3; ++read) ASSERT_EQ(must(reader->hosts())[0].primaries, 2);
  etcd.restore(backup);
  for (uint64_t write = 0; write < 10; ++write)
    ASSERT_TRUE(eventually([&] { return writer->set_draining("x", true).has_value(); }));
  ASSERT_TRUE(eventually([&] { return reader->hosts().has_value(); }));
  EXPECT_EQ(must(reader->hosts())[0].primaries, 1);
}

TEST_F(HostLists, AHostOfALargeFleetReadsOnlyTheRacksThatFollowItsOwn) {
  for (const std::string rack : {"a", "b", "c", "d", "e", "f"}) {
    for (int number = 0; number < (rack == "f" ? 1 : 21); ++number) list(rack + std::to_string(number), rack);
  }
  reader->set_own_rack("e");
  EXPECT_EQ(racks_nearby(), std::set<std::string>({"e", "f", "a", "b"}));
  for (int number = 0; number < 21; ++number) unlist("a" + std::to_string(number));
  EXPECT_EQ(racks_nearby(), std::set<std::string>({"e", "f", "b", "c"}));
}

TEST_F(HostLists, ARecordChangesItsFormatWithItsSurvival) {
  protocol::Record record = notarised(record_of("book", 1, 9000), 0, 1);
  protocol::Lookup stored = must(writer->create(record));
  for (const bool survives_rack : {true, false, true}) {
    record = next_version(record);
    record.spec.survives_rack = survives_rack;
    stored = must(writer->swap(record, stored.revision));
    ASSERT_EQ(stored.record, record);
  }
  protocol::Record stale = notarised(record_of("book", 1, 9000), 0, 2);
  EXPECT_EQ(must(writer->swap(stale, stored.revision)).record, record);
  must(writer->remove(stale.spec));
  EXPECT_FALSE(must(writer->find("book")));
}

}  // namespace
}  // namespace ccr::testing
