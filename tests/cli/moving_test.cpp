// Commands that meet a move, against a real etcd and hosts that are mocks.
#include "cli/command.h"
#include "cli/command_line.h"
#include "cli/mover.h"
#include "directory/registration.h"
#include "tests/control/mock_host.h"
#include "tests/directory/records.h"

namespace ccr::testing {
namespace {

using control::Verification;
using protocol::Role;
using ::testing::HasSubstr;
using ::testing::Return;

class Moving : public ::testing::Test {
 protected:
  Moving() {
    record.primary = {.id = 1, .host = "first", .address = first.info.address};
    revision = must(etcd.directory->create(record)).revision;
    for (MockHost* host : {&first, &second}) {
      ON_CALL(*host, report).WillByDefault([this](auto) {
        const protocol::Record now = must(etcd.directory->find("book"))->record;
        const control::PrimaryReport report{.state = control::State::kProtected};
        control::CopyReport copy{.member = now.primary, .term = now.term, .primary = report};
        copy.record = now;
        return control::HostReport{.copies = {copy}};
      });
    }
  }

  void move_to_second() {
    protocol::Record moved = next_version(record);
    moved.primary = {.id = 2, .host = "second", .address = second.info.address};
    ++moved.term;
    must(etcd.directory->swap(moved, revision));
  }

  std::string error_from(std::unique_ptr<cli::Command> command, const std::string& name,
                         const std::vector<std::string>& flags = {}) const {
    std::vector<std::unique_ptr<cli::Command>> commands;
    commands.push_back(std::move(command));
    cli::Common common;
    std::vector<std::string> words{name, "book", "--etcd", etcd.config.endpoints[0], "--secret-file", secret};
    words.insert(words.end(), flags.begin(), flags.end());
    return error_of(must(cli::parse_command_line(words, commands, "", common))->run(common));
  }
  std::string verify() const { return error_from(cli::verify_command(), "verify"); }

  static Verification with_witness(uint64_t digest, const std::string& standby_error = "") {
    return {
        1,
        {{"a", Role::kPrimary, 7}, {"b", Role::kStandby, 7, standby_error}, {"c", Role::kWitness, digest}}};
  }

  const TestEtcd etcd;
  const Path secret = etcd.folder.write("secret", std::string(32, 's'));
  const net::Security security = must(net::Security::load(secret));
  protocol::Record record = record_of("book", 1, 9000);
  int64_t revision = 0;
  MockHost first{security, "first"};
  MockHost second{security, "second"};
};

TEST_F(Moving, VerifyFollowsASwitchover) {
  EXPECT_CALL(first, verify).WillOnce([this](auto, auto) -> Result<Verification> {
    move_to_second();
    return fail("the primary changed meanwhile");
  });
  EXPECT_CALL(second, verify).WillOnce(Return(with_witness(7)));
  EXPECT_EQ(verify(), "");
}

TEST_F(Moving, AMoveHidesNoDifference) {
  EXPECT_CALL(first, verify).WillOnce([this](auto, auto) {
    move_to_second();
    return with_witness(8, "it is no longer a replica");
  });
  EXPECT_CALL(second, verify).Times(0);
  EXPECT_THAT(verify(), HasSubstr("differ"));
}

TEST_F(Moving, VerifyIsNotRepeatedWithoutAMove) {
  EXPECT_CALL(first, verify).WillOnce(Return(with_witness(7, "no answer")));
  EXPECT_THAT(verify(), HasSubstr("on b was not compared: no answer"));
}

TEST_F(Moving, ASwitchoverThatIsGivenUpIsReported) {
  EXPECT_CALL(first, switchover).WillOnce(Return(Result<>()));
  EXPECT_THAT(error_from(cli::switchover_command(), "switchover"), HasSubstr("book stays on first"));
}

TEST_F(Moving, OnlyASwitchoverThatKnowsOfADisputeMaySettleIt) {
  for (const bool is_open : {false, true}) {
    record = next_version(record);
    record.dispute.open = is_open;
    revision = must(etcd.directory->swap(record, revision)).revision;
    EXPECT_CALL(first, switchover(record.spec.id, is_open)).WillOnce(Return(fail("not now")));
    EXPECT_THAT(error_from(cli::switchover_command(), "switchover"), HasSubstr("not now"));
  }
}

TEST_F(Moving, APlannedMoveStopsAtADispute) {
  record = next_version(record);
  record.dispute.open = true;
  must(etcd.directory->swap(record, revision));
  const cli::Cluster cluster = must(cli::Cluster::open({.etcd = etcd.config, .secret_file = secret}));
  EXPECT_THAT(error_of(cli::move_copies(cluster, record.spec, {.primary = "second"})), HasSubstr("differ"));
}

TEST_F(Moving, APlannedMoveGivesWayToHostsThatWereNamedMeanwhile) {
  protocol::Record named = next_version(record);
  named.spec.preferred_witness = "second";
  must(etcd.directory->swap(named, revision));
  const cli::Cluster cluster = must(cli::Cluster::open({.etcd = etcd.config, .secret_file = secret}));
  for (const cli::Placement& wanted : {cli::Placement{.standby = "second"}, {.witness = "third"}}) {
    EXPECT_THAT(error_of(cli::move_copies(cluster, record.spec, wanted)),
                HasSubstr("another command has named second for the witness"));
  }
  EXPECT_EQ(error_of(cli::move_copies(cluster, record.spec, {.primary = "first"})), "");
}

TEST_F(Moving, AMoveThatWasAskedForBeforeItGaveWayIsTakenBack) {
  const protocol::Member one = record.primary;
  const protocol::Member other{.id = 2, .host = "second", .address = second.info.address};
  const auto run_on = [&](const protocol::Member& primary, protocol::Member standby, const char* named) {
    const auto stored = *must(etcd.directory->find("book"));
    protocol::Record next = next_version(stored.record);
    ++next.term;
    next.spec.preferred_primary = named;
    next.primary = primary;
    standby.role = Role::kStandby;
    next.replicas = {standby};
    must(etcd.directory->swap(next, stored.revision));
    return Result<>();
  };
  must(run_on(one, other, ""));
  const std::array listed{must(directory::Registration::start(*etcd.directory, first.info)),
                          must(directory::Registration::start(*etcd.directory, second.info))};
  EXPECT_CALL(first, switchover)
      .WillOnce([&](auto, auto) { return run_on(one, other, "first"); })  // and the move has yet to land
      .WillOnce([&](auto, auto) { return run_on(other, one, "first"); });
  EXPECT_CALL(second, switchover).WillOnce([&](auto, auto) { return run_on(one, other, "first"); });
  const cli::Cluster cluster = must(cli::Cluster::open({.etcd = etcd.config, .secret_file = secret}));
  EXPECT_THAT(error_of(cli::move_copies(cluster, record.spec, {.primary = "second"})),
              HasSubstr("another command has named first for the primary"));
}

TEST_F(Moving, ADrainGoesOnPastAWorkloadThatIsDeletedMeanwhile) {
  record = next_version(record);
  record.primary.host = "book";
  must(etcd.directory->swap(record, revision));
  const auto listed = must(directory::Registration::start(*etcd.directory, second.info));
  EXPECT_CALL(first, switchover).WillOnce([this](auto, auto) {
    must(etcd.directory->remove(record.spec));
    return Result<>();
  });
  EXPECT_EQ(error_from(cli::drain_command(), "drain"), "");
}

TEST_F(Moving, ADrainThatIsUndoneMeanwhileDoesNotCallItsHostDrained) {
  MockHost host(security, "book");
  const auto listed = must(directory::Registration::start(*etcd.directory, host.info));
  ON_CALL(host, report).WillByDefault([this](auto) {
    must(etcd.directory->set_draining("book", false));
    return control::HostReport();
  });
  EXPECT_THAT(error_from(cli::drain_command(), "drain"), HasSubstr("another command has undone the drain"));
}

TEST_F(Moving, AChangeThatFailsDoesNotClaimAnothersThatLooksTheSame) {
  EXPECT_CALL(first, upgrade).WillOnce([this](const control::Upgrade& request, const auto&) {
    protocol::Record changed = next_version(record);
    changed.spec.heap_bytes = request.heap_bytes;
    changed.spec.conversion = 77;
    ++changed.successions;
    must(etcd.directory->swap(changed, revision));
    return fail("the guest refused");
  });
  EXPECT_THAT(error_from(cli::resize_command(), "resize", {"--memory", "77MiB"}),
              HasSubstr("another command has changed it"));
}

}  // namespace
}  // namespace ccr::testing
