// An etcd that is restored from a snapshot, and one that only restarts.
#include <gmock/gmock.h>

#include "directory/etcd.h"
#include "directory/hosts_listed.h"
#include "directory/keys.h"
#include "directory/own_drain.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using protocol::Lookup;

class RestoredEtcd : public ::testing::Test {
 protected:
  RestoredEtcd() {
    last = must(etcd.directory->create(record_of("book", 1, 9000)));
    go_on();
  }
  void go_on() {
    for (int swaps = 0; swaps < 40; ++swaps) last = swap(last);
  }
  Lookup swap(const Lookup& from) const {
    return must(etcd.directory->swap(next_version(from.record), from.revision));
  }
  Lookup look_afresh() const {
    return must(must(directory::Directory::open(etcd.config))->lookup("book", 1));
  }

  TestEtcd etcd;
  Lookup last;
};

TEST_F(RestoredEtcd, BringsBackNoDrainAndLosesNone) {
  directory::Directory& store = *etcd.directory;
  const auto daemon = [&](const std::string& name) {
    return directory::OwnDrain(store, name, etcd.folder.path / name);
  };
  must(store.set_draining("undone", true));
  must(store.set_draining("down", false));
  EXPECT_FALSE(must(daemon("down").read()));
  for (const char* name : {"down", "diskless"}) must(store.set_draining(name, true));
  const Path backup = etcd.back_up();
  must(store.set_draining("undone", false));
  EXPECT_FALSE(must(daemon("undone").read()));
  for (const char* name : {"drained", "released"}) {
    must(store.set_draining(name, true));
    EXPECT_TRUE(must(daemon(name).read()));
  }

  etcd.restore(backup);
  ASSERT_TRUE(look_afresh().predates_restore());
  must(store.set_draining("released", false));
  for (const std::string name : {"undone", "drained", "released", "down", "diskless"}) {
    const bool is_drained = name != "undone" && name != "released";
    EXPECT_EQ(must(daemon(name).read()), is_drained) << name;
    EXPECT_EQ(must(store.is_draining(name)), is_drained) << name;
  }
}

TEST_F(RestoredEtcd, LetsTheLastReleaseUndoALaterDrain) {
  etcd.restore(etcd.back_up());
  ASSERT_TRUE(look_afresh().predates_restore());
  const std::string key = std::string(directory::keys::kDraining) + "host";
  directory::OwnDrain daemon(*etcd.directory, "host", {});
  must(etcd.directory->etcd().commit({.then = {directory::txn::put(key, directory::encode_value(true))}}));
  EXPECT_TRUE(must(daemon.read()));
  must(etcd.directory->etcd().commit({.then = {directory::txn::erase(key)}}));
  EXPECT_FALSE(must(daemon.read()));
}

TEST_F(RestoredEtcd, IsToldFromARestartByAProcessThatRemembersNothing) {
  const Path backup = etcd.back_up();
  etcd.restart();
  EXPECT_EQ(look_afresh().revision, last.revision);

  etcd.restore(backup);
  EXPECT_TRUE(look_afresh().predates_restore());
  for (int probes = 0; probes < 100; ++probes) must(etcd.directory->etcd().read_as_write({}));
  EXPECT_TRUE(look_afresh().predates_restore()) << "the mark outlasts the sign";
  EXPECT_TRUE(must(etcd.directory->list()).at(0).predates_restore());
  EXPECT_EQ(swap(last).record, last.record) << "a swap from before it must lose";
}

TEST_F(RestoredEtcd, GivesHostsTimeToListThemselvesAsANewOneDoes) {
  const auto waits = [&] {
    int count = 0;
    must(await_hosts_listed(*etcd.directory, [&](Duration) -> Result<> {
      ++count;
      return {};
    }));
    return count;
  };
  EXPECT_EQ(waits(), 1);
  EXPECT_EQ(waits(), 0);
  etcd.restore(etcd.back_up());
  EXPECT_EQ(waits(), 1);
  EXPECT_EQ(waits(), 0);
}

TEST_F(RestoredEtcd, DoesNotConfirmASwapThatIsTheFirstToReachIt) {
  const Path backup = etcd.back_up();
  const Lookup stale = last;
  go_on();
  etcd.restore(backup);
  EXPECT_TRUE(swap(stale).predates_restore());
}

TEST_F(RestoredEtcd, IsTrustedOnceARecordIsWrittenAfreshUntilTheNextRestore) {
  etcd.restore(etcd.back_up());
  last = swap(look_afresh());
  go_on();
  const Path backup = etcd.back_up();
  etcd.restart();
  EXPECT_FALSE(look_afresh().predates_restore());
  etcd.restore(backup);
  EXPECT_TRUE(look_afresh().predates_restore());
}

}  // namespace
}  // namespace ccr::testing
