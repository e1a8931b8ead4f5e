// Members that answer as another cluster.
#include <gmock/gmock.h>

#include <csignal>

#include "directory/etcd.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using directory::Roll;
using ::testing::HasSubstr;

directory::Sighting in(const char* cluster, size_t size = 3) { return {{cluster, 2}, size}; }

TEST(Roll, OnlyAMajorityReplacesTheCluster) {
  Roll roll(3);
  roll.note(0, in("a"));
  EXPECT_FALSE(roll.trusts(0));
  roll.note(1, in("a"));
  EXPECT_TRUE(roll.trusts(0));

  roll.forget(0);
  roll.forget(1);
  roll.note(2, in("b"));
  roll.settle();
  EXPECT_EQ(roll.objection(2), "belongs to the cluster b, and not to a");
  roll.note(1, in("b"));
  EXPECT_TRUE(roll.trusts(2));
  roll.note(0, in("a"));
  EXPECT_FALSE(roll.trusts(0));
}

TEST(Roll, StraysWithOneIdAreNoMajority) {
  Roll roll(3);
  roll.note(0, in("default", 1));
  roll.note(1, in("default", 1));
  roll.settle();
  EXPECT_FALSE(roll.trusts(0));
  roll.note(2, in("a"));
  roll.settle();
  EXPECT_TRUE(roll.trusts(2));
}

TEST(Roll, ATieSettlesNothing) {
  Roll roll(3);
  roll.note(0, in("a"));
  roll.note(1, in("b"));
  roll.settle();
  EXPECT_FALSE(roll.trusts(0) || roll.trusts(1));
}

// Whether the stray keeps its data, and so the cluster's id.
class StrayMember : public ::testing::TestWithParam<bool> {};

TEST_P(StrayMember, IsNotFollowedEvenWhileTheOthersAreSilent) {
  TestEtcd etcd;
  directory::Directory& running = *etcd.directory;
  const protocol::Lookup book = must(running.create(record_of("book", 1, 9000)));
  const size_t stray = running.etcd().preferred_member();
  etcd.make_stray(stray, GetParam());
  const auto alone = etcd.member_alone(stray);
  const int64_t revision = must(alone->etcd().read({})).revision;
  must(must(directory::Directory::open(etcd.config))->swap(next_version(book.record), book.revision));
  EXPECT_EQ(must(running.lookup("book", 1)).record.version, 2);

  for (const size_t other : {stray + 1, stray + 2}) etcd.signal(other % 3, SIGSTOP);
  const auto fresh = must(directory::Directory::open(etcd.config));
  for (directory::Directory* directory : {&running, fresh.get()}) {
    EXPECT_THAT(error_of(directory->create(record_of("other", 2, 9001))),
                HasSubstr(etcd.config.endpoints[stray] + " is a cluster of its own"));
  }
  EXPECT_EQ(must(alone->etcd().read({})).revision, revision);
}

INSTANTIATE_TEST_SUITE_P(WipedOrForced, StrayMember, ::testing::Bool());

TEST(RebuiltEtcd, IsFollowedUnderItsNewId) {
  TestEtcd etcd;
  directory::Directory& directory = *etcd.directory;
  const auto cluster = [&] {
    return directory::Origin::of(must(directory.etcd().call("kv/txn", Json::object())));
  };
  const std::string before = cluster().cluster;
  etcd.restart_empty({"--initial-cluster-token", "second"});
  EXPECT_EQ(error_of(directory.create(record_of("book", 1, 9000))), "");
  EXPECT_NE(cluster().cluster, before);
}

TEST(PartlyReachableEtcd, ServesThroughOneMember) {
  const TestEtcd etcd;
  const size_t leader = etcd.leader();
  const size_t frozen = (leader + 1) % 3;
  etcd.signal(frozen, SIGSTOP);
  const auto directory =
      must(directory::Directory::open({{etcd.config.endpoints[frozen], etcd.config.endpoints[leader]}}));
  EXPECT_EQ(error_of(directory->create(record_of("book", 1, 9000))), "");
}

}  // namespace
}  // namespace ccr::testing
