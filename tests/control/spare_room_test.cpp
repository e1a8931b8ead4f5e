#include "control/spare_room.h"

#include "tests/control/mock_host.h"

namespace ccr::testing {
namespace {

using protocol::Role;
using ::testing::HasSubstr;
using ::testing::Optional;

// The primary and a witness are on a, the standby on b, and the far witness on c.
class SpareRoom : public ::testing::Test {
 protected:
  SpareRoom() {
    for (const size_t index : {0, 2}) {
      hosts[index].witnesses = 1;
      hosts[index].disk_used = 2 * kGiB;
      hosts[index].disk_capacity = 50 * kGiB;
    }
  }
  std::optional<std::string> reason() const {
    return control::why_short_of_room(hosts, record, resident, shared);
  }
  void add_host(const std::string& name, uint64_t free) {
    hosts.emplace_back(roomy_host(name)).disk_capacity = free;
  }

  std::vector<directory::HostInfo> hosts{roomy_host("a"), roomy_host("b"), roomy_host("c")};
  protocol::Record record{
      .spec = {.image_bytes = 17 * kGiB},
      .primary = {1, Role::kPrimary, "a"},
      .replicas = {{2, Role::kStandby, "b"}, {3, Role::kWitness, "c"}, {4, Role::kWitness, "a"}}};
  uint64_t resident = kGiB;
  protocol::SharedDisks shared;
};

TEST_F(SpareRoom, IsOnTheStandbysHostOrAnyOtherThatHasNoWitnessOfIt) {
  EXPECT_EQ(reason(), std::nullopt);
  hosts[1].disk_capacity = kGiB;  // none is left to work in
  EXPECT_THAT(reason(), Optional(HasSubstr("no host with a third disk has room")));
  add_host("d", 2 * kGiB);
  EXPECT_EQ(reason(), std::nullopt);
  hosts[3].roles.clear();
  EXPECT_NE(reason(), std::nullopt);
}

TEST_F(SpareRoom, IsNotOnTheDiskOfTheWitnessThatSurvives) {
  hosts[1].disk_capacity = kMiB;
  add_host("d", 10 * kGiB);
  shared = {{{"c", "d"}}, true};
  EXPECT_THAT(reason(), Optional(HasSubstr("if a failed")));
}

TEST_F(SpareRoom, IsNotOnADiskThatFails) {
  hosts[1].disk_capacity = kMiB;
  add_host("d", 10 * kGiB);
  hosts[3].notary_problem = "write: Input/output error";
  EXPECT_NE(reason(), std::nullopt);
}

TEST_F(SpareRoom, MustHoldAllWitnessesOfTheHostThatDies) {
  hosts[2].witnesses = 3;
  hosts[2].disk_used = 6 * kGiB;
  hosts[1].disk_capacity = 4 * kGiB;
  EXPECT_THAT(reason(), Optional(HasSubstr("if c failed")));
  add_host("d", 4 * kGiB);
  EXPECT_EQ(reason(), std::nullopt);
  hosts[1].device = hosts[3].device = "8:0";
  EXPECT_NE(reason(), std::nullopt);
}

TEST_F(SpareRoom, CountsOnlyWhereAHostWouldAdmitTheWitness) {
  resident = 16 * kGiB;
  hosts[1].disk_capacity = 8 * kGiB;
  hosts[1].overcommit = true;
  EXPECT_THAT(reason(), Optional(HasSubstr("if a failed")));  // no primary overcommits its own disk
  add_host("d", 8 * kGiB);
  EXPECT_NE(reason(), std::nullopt);
  hosts[3].overcommit = true;
  EXPECT_EQ(reason(), std::nullopt);
}

TEST_F(SpareRoom, NeedsNoMoreThanCreateAsksFor) {
  resident = 8 * kMiB;
  record.spec.image_bytes = hosts[1].disk_capacity = 46 * kMiB;
  EXPECT_EQ(reason(), std::nullopt);
}

}  // namespace
}  // namespace ccr::testing
