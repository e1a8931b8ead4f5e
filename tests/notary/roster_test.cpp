// A real etcd, and real notaries in this process.
#include "notary/roster.h"

#include <gtest/gtest.h>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/notary/running_notary.h"

namespace ccr::testing {
namespace {

TEST(Roster, AHostsOwnWordOnItsDiskAndRackCountsForMoreThanItsEntry) {
  TestEtcd etcd;
  const FreePorts ports;
  const net::Security security = secret_in(etcd.folder);
  const auto directory = must(directory::Directory::open(etcd.config, security));
  for (const std::string name : {"a", "b"}) {
    const Json entry =
        directory::HostInfo{.name = name, .roles = {protocol::Role::kWitness}, .rack = name, .device = name};
    must(directory->etcd().commit(
        {.then = {directory::txn::put(directory::keys::kHosts + name, directory::encode_value(entry))}}));
  }
  notary::Links links(security);
  notary::Roster roster(*directory, links);
  roster.track_disks(directory::DiskMap(), [](directory::HostInfo&) {});
  must(roster.refresh());
  EXPECT_FALSE(roster.shared_disks({}).join("a", "b"));

  RunningNotary moved(etcd.folder.path / "b", "b", ports.first, security);
  EXPECT_FALSE(must(roster.ask_housing(moved.service.self().address)));  // as 0.6.0 answers
  moved.service.set_housing({.rack = "a", .device = "a"});
  EXPECT_TRUE(must(roster.ask_housing(moved.service.self().address)));
  must(roster.refresh());
  EXPECT_TRUE(roster.shared_disks({}).join("a", "b"));
  EXPECT_TRUE(roster.shared_disks({}).are_in_one_rack("a", "b"));
}

}  // namespace
}  // namespace ccr::testing
