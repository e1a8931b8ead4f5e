// Commands take neither etcd's word nor a host's silence for fact. Against a real etcd and hosts that are
// mocks.
#include "base/peer_errors.h"
#include "cli/blueprint.h"
#include "cli/command.h"
#include "cli/command_line.h"
#include "cli/fleet.h"
#include "cli/lifecycle.h"
#include "cli/lost.h"
#include "cli/status.h"
#include "cli/vacancy.h"
#include "directory/registration.h"
#include "net/socket.h"
#include "protocol/replication/succession.h"
#include "tests/control/mock_host.h"
#include "tests/directory/records.h"

namespace ccr::testing {
namespace {

using control::HostReport;
using protocol::Record;
using protocol::Role;
using ::testing::HasSubstr;
using ::testing::Return;

class HostsWord : public ::testing::Test {
 protected:
  HostsWord() {
    record.primary = {1, Role::kPrimary, "first", first.info.address};
    record.replicas = {{2, Role::kStandby, "second", second.info.address}};
    for (MockHost* host : {&first, &second}) {
      registrations.push_back(must(directory::Registration::start(*etcd.directory, host->info)));
      ON_CALL(*host, report).WillByDefault(Return(HostReport{host->info}));
    }
  }

  void hold(MockHost& host, const protocol::Member& member) const {
    const control::CopyReport copy{.member = member, .record = record, .term = record.term, .complete = true};
    ON_CALL(host, report).WillByDefault(Return(HostReport{host.info, {copy}}));
  }

  Result<int> exit_code_from(std::unique_ptr<cli::Command> command, std::vector<std::string> words) const {
    std::vector<std::unique_ptr<cli::Command>> commands;
    commands.push_back(std::move(command));
    cli::Common common;
    words.insert(words.begin() + 1, {"--etcd", etcd.config.endpoints[0], "--secret-file", secret});
    CCR_TRY(must(cli::parse_command_line(words, commands, "", common))->run(common));
    return commands[0]->exit_code();
  }
  std::string error_from(std::unique_ptr<cli::Command> command, std::vector<std::string> words) const {
    return error_of(exit_code_from(std::move(command), std::move(words)));
  }
  Result<cli::Remains> remains_on_second() const {
    return cli::find_remains({etcd.directory, security}, "second");
  }

  const TestEtcd etcd;
  Path secret = etcd.folder.write("secret", std::string(32, 's'));
  const net::Security security = must(net::Security::load(secret));
  Record record = record_of("book", 1, 9000);
  MockHost first{security, "first"};
  MockHost second{security, "second"};
  std::vector<std::unique_ptr<directory::Registration>> registrations;
};

TEST_F(HostsWord, RecoverDeposesNoPrimaryThatOnlyItCannotReach) {
  const protocol::Lookup before = must(etcd.directory->create(record));
  hold(second, record.replicas[0]);
  first.close();
  EXPECT_THAT(error_from(cli::recover_command(), {"recover", "--all", "--force", "--yes"}),
              HasSubstr("first is running, but does not answer"));
  EXPECT_EQ(must(etcd.directory->find("book"))->revision, before.revision);
}

TEST_F(HostsWord, StatusCallsASilentPrimaryDownOnlyOnceItsHostIsUnlisted) {
  const Fd silent = must(net::listen_on(must(net::resolve({"127.0.0.1", 0}))));
  directory::HostInfo slow = roomy_host("slow");
  slow.address = net::local_address(silent.get()).text();
  auto listing = must(directory::Registration::start(*etcd.directory, slow));
  record.primary = {1, Role::kPrimary, slow.name, slow.address};
  must(etcd.directory->create(record));
  EXPECT_EQ(must(exit_code_from(cli::status_command(), {"status", "--check"})), 3);
  listing.reset();
  EXPECT_EQ(must(exit_code_from(cli::status_command(), {"status", "--check"})), 2);
}

TEST_F(HostsWord, StatusShowsNoHalfSignedSwapThoughItsPrimaryIsSilent) {
  const Fd silent = must(net::listen_on(must(net::resolve({"127.0.0.1", 0}))));
  directory::HostInfo slow = roomy_host("slow");
  slow.address = net::local_address(silent.get()).text();
  const auto listing = must(directory::Registration::start(*etcd.directory, slow));
  record.notaries = {{"second", second.info.address, 2, 1}};
  hold(second, record.replicas[0]);
  const protocol::Member successor{3, Role::kPrimary, slow.name, slow.address};
  must(etcd.directory->create(descended_from(record, taken_over(record, successor))));
  const cli::Overview overview = must(cli::take_overview({etcd.directory, security}, "", false));
  EXPECT_TRUE(overview.workloads.at(0).record == record);
}

TEST_F(HostsWord, StatusSaysHoldingOnlyOnceThePrimaryKnowsThatItsRecordIsLost) {
  using enum control::State;
  for (const auto& [reported, shown] : {std::pair(kProtected, kUnprotected), std::pair(kHolding, kHolding)}) {
    control::CopyReport copy{.member = record.primary, .record = record, .term = record.term};
    copy.primary = {.state = reported};
    const cli::Reports reports{{first.info.address, HostReport{first.info, {copy}}}};
    const auto lost = must(cli::lost_workloads({etcd.directory, security}, {}, {reports}, ""));
    ASSERT_EQ(lost.size(), 1);
    EXPECT_EQ(lost[0].report.state, shown);
    EXPECT_THAT(lost[0].report.reason, HasSubstr("ccr recover book"));
  }
}

TEST_F(HostsWord, ApplyPutsNothingInThePlaceOfAWorkloadThatEtcdHasLost) {
  hold(second, record.replicas[0]);
  for (const char* line : {"book.port = 9001", "other.port = 9000"}) {
    const Path fleet = etcd.folder.write(
        "fleet.toml",
        fmt::format("[defaults]\nprogram = '{}'\nmemory = '256M'\n[workloads]\n{}", CCR_GUEST, line));
    EXPECT_THAT(error_from(cli::apply_command(), {"apply", fleet}),
                HasSubstr("`ccr recover book` brings it back"));
  }
}

TEST_F(HostsWord, ApplyFailsIfAWorkloadIsOnlyARecord) {
  const Path fleet = etcd.folder.write(
      "fleet.toml", fmt::format("[workloads.book]\nprogram = '{}'\nmemory = '256M'\nport = 9000", CCR_GUEST));
  record.spec = must(cli::read_fleet(fleet)).at(0).spec;
  record.spec.id = 1;
  must(etcd.directory->create(record));
  EXPECT_THAT(error_from(cli::apply_command(), {"apply", fleet}), HasSubstr("book exists, but is down"));
}

TEST_F(HostsWord, AHostsLastRecordKeepsTheNameOfAWorkloadWhoseOnlyCopyIsAway) {
  record.replicas.push_back({3, Role::kWitness, "late", "127.0.0.1:1"});
  ON_CALL(first, report).WillByDefault(Return(HostReport{.host = first.info, .last_records = {record}}));
  EXPECT_THAT(error_from(cli::create_command(),
                         {"create", "book", "--port", "9001", "--memory", "256M", "--", CCR_GUEST}),
              HasSubstr("`ccr recover book` brings it back"));
  EXPECT_THAT(error_from(cli::recover_command(), {"recover", "--all"}), HasSubstr("cannot recover book"));
}

TEST_F(HostsWord, DeleteFindsWhatEtcdHasLostAndFailsWhileAHostStillHasIt) {
  hold(first, record.primary);
  EXPECT_THAT(error_from(cli::delete_command(), {"delete", "book", "--yes"}),
              HasSubstr("first still has its copy"));
  EXPECT_TRUE(must(etcd.directory->is_deleted(record.spec.id)));
}

TEST_F(HostsWord, DeleteFailsIfNeitherThePrimaryNorItsReplicaIsSeenToStop) {
  const Fd silent = must(net::listen_on(must(net::resolve({"127.0.0.1", 0}))));
  for (const std::string& address : {net::local_address(silent.get()).text(), std::string("127.0.0.1:1")}) {
    ++record.spec.id;
    record.primary.address = record.replicas[0].address = address;
    must(etcd.directory->create(record));
    EXPECT_THAT(error_from(cli::delete_command(), {"delete", "book", "--yes"}),
                HasSubstr("was seen to stop"));
  }
}

TEST_F(HostsWord, DeleteAwaitsAReplicaOfARecordWithoutAPrimary) {
  record.primary = {};
  record.replicas[0].address = "127.0.0.1:1";
  must(etcd.directory->create(record));
  EXPECT_THAT(error_from(cli::delete_command(), {"delete", "book", "--yes"}), HasSubstr("was seen to stop"));
}

TEST_F(HostsWord, DeleteSucceedsOnceOneReplicaHasStopped) {
  record.primary.address = "127.0.0.1:1";
  record.replicas.push_back({3, Role::kWitness, "third", "127.0.0.1:1"});
  must(etcd.directory->create(record));
  EXPECT_EQ(error_from(cli::delete_command(), {"delete", "book", "--yes"}), "");
}

TEST_F(HostsWord, DeleteTakesNoWordOfHostsThatAWorkloadHadLeftBeforeEtcdWentBack) {
  Record moved = protocol::descended_from(record, record);
  moved.primary = {7, Role::kPrimary, "far", "127.0.0.1:1"};
  moved.replicas[0].id = 8;
  ON_CALL(first, report).WillByDefault(Return(HostReport{.host = first.info, .last_records = {moved}}));
  ON_CALL(second, report).WillByDefault(Return(HostReport{.host = second.info, .last_records = {moved}}));
  must(etcd.directory->create(*protocol::objection(record, {.spec = record.spec, .version = 0})));
  EXPECT_THAT(error_from(cli::delete_command(), {"delete", "book", "--yes"}), HasSubstr("may still answer"));
}

TEST_F(HostsWord, DeleteDoesNotTakeOneHostsOldNoteForTheLastRecord) {
  record.replicas[0].address = "127.0.0.1:1";
  ON_CALL(first, report).WillByDefault(Return(HostReport{.host = first.info, .last_records = {record}}));
  EXPECT_THAT(error_from(cli::delete_command(), {"delete", "book", "--yes"}), HasSubstr("may still answer"));
  EXPECT_TRUE(must(etcd.directory->is_deleted(record.spec.id)));
}

TEST_F(HostsWord, DeleteTakesNoWordOfHostsThatAWorkloadLeavesMeanwhile) {
  const protocol::Lookup before = must(etcd.directory->create(record));
  Record moved = protocol::descended_from(record, record);
  moved.primary = {7, Role::kPrimary, "far", "127.0.0.1:1"};
  moved.replicas = {{8, Role::kWitness, "farther", "127.0.0.1:1"}};
  ON_CALL(first, report).WillByDefault([this, moved, before](const auto&) {
    must(etcd.directory->swap(moved, before.revision));  // only the first has an effect
    return HostReport{first.info};
  });
  EXPECT_THAT(error_of(cli::delete_workload({etcd.directory, security}, record)),
              HasSubstr("neither its primary on far"));
}

TEST_F(HostsWord, DeleteByIdDoesNotCallANamesakeDeleted) {
  hold(second, record.replicas[0]);
  ON_CALL(second, refresh).WillByDefault(Return(fail("it is busy")));
  must(etcd.directory->create(record_of("book", 2, 9001)));
  const std::string id = cli::id_text(record.spec);
  EXPECT_THAT(error_from(cli::delete_command(), {"delete", id, "--yes"}), HasSubstr(id + " is deleted"));
}

TEST_F(HostsWord, DeleteDoesNotTakeALeftoverThatHasObjectedForItsNamesake) {
  hold(second, record.replicas[0]);
  const Record earlier = record_of("book", 2, 9000);
  must(etcd.directory->create(*protocol::objection(earlier, {.spec = earlier.spec, .version = 0})));
  EXPECT_THAT(error_from(cli::delete_command(), {"delete", "book", "--yes"}), HasSubstr("several workloads"));
  EXPECT_FALSE(must(etcd.directory->is_deleted(earlier.spec.id)));
}

TEST_F(HostsWord, SwitchoverSaysWhyAWorkloadIsHalted) {
  record.halted = "its heap is full";
  must(etcd.directory->create(record));
  ON_CALL(first, switchover).WillByDefault(Return(fail("host first is not its primary")));
  EXPECT_THAT(error_from(cli::switchover_command(), {"switchover", "book"}),
              HasSubstr("book is halted: its heap is full"));
}

TEST_F(HostsWord, BackupWarnsOfCopiesThatDiffer) {
  record.replicas = {{3, Role::kWitness, "second", "127.0.0.1:1"}};
  record.dispute.open = true;
  must(etcd.directory->create(record));
  ::testing::internal::CaptureStderr();
  error_from(cli::backup_command(), {"backup", "book", etcd.folder.write("book.ccr", "")});
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr("the copies of book differ"));
}

TEST_F(HostsWord, BackupWarnsOfADifferenceThatEtcdHasForgotten) {
  record.replicas = {{3, Role::kWitness, "second", "127.0.0.1:1"}};
  must(etcd.directory->create(*protocol::objection(record, {.spec = record.spec, .version = 0})));
  record.version += 5;
  record.dispute.open = true;
  hold(first, record.primary);
  hold(second, record.replicas[0]);
  ::testing::internal::CaptureStderr();
  const std::string error =
      error_from(cli::backup_command(), {"backup", "book", etcd.folder.write("book.ccr", "")});
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr("the copies of book differ"));
  EXPECT_THAT(error, HasSubstr("from its witness on second"));
}

TEST_F(HostsWord, BackupDoesNotChooseBetweenNamesakesOnceEtcdHasGoneBack) {
  record.replicas = {{3, Role::kWitness, "second", second.info.address}};
  must(etcd.directory->create(*protocol::objection(record, {.spec = record.spec, .version = 0})));
  hold(second, record.replicas[0]);
  const Record deleted = record;
  ++record.spec.id;
  record.primary.id = 5;
  record.replicas.clear();
  const control::CopyReport copy{.member = record.primary, .record = record, .complete = true};
  ON_CALL(first, report)
      .WillByDefault(Return(HostReport{.host = first.info, .copies = {copy}, .last_records = {deleted}}));
  EXPECT_THAT(error_from(cli::backup_command(), {"backup", "book", etcd.folder.write("book.ccr", "")}),
              HasSubstr("several workloads claim its name"));
}

TEST_F(HostsWord, AnUpgradeToTheSameProgramIsKnownByItsSwap) {
  record.spec.heap_bytes = 256 * kMiB;
  record.spec = must(cli::BlueprintMaker().make(record.spec, {CCR_GUEST}, {})).spec;
  const protocol::Lookup before = must(etcd.directory->create(record));
  control::CopyReport copy{
      .member = record.primary, .record = record, .term = record.term, .spec = record.spec};
  copy.primary = {.state = control::State::kProtected};
  ON_CALL(first, report).WillByDefault(Return(HostReport{first.info, {copy}}));
  ON_CALL(first, has_program).WillByDefault(Return(true));
  EXPECT_CALL(first, upgrade)
      .WillOnce([&](const auto& request, const auto&) -> Result<control::UpgradeReport> {
        Record next = protocol::descended_from(record, record);
        next.spec.conversion = request.conversion;
        ++next.successions;
        must(etcd.directory->swap(next, before.revision));
        return fail("interrupted");
      });
  EXPECT_EQ(error_from(cli::upgrade_command(), {"upgrade", "book", "--", CCR_GUEST}), "");
}

TEST_F(HostsWord, AnUpgradeWhoseHostIsLostIsBarredBeforeItIsDenied) {
  must(etcd.directory->create(record));
  EXPECT_CALL(first, report).WillOnce([&](const auto&) {  // the last question before the request
    first.close();
    return HostReport{first.info};
  });
  EXPECT_THAT(error_from(cli::resize_command(), {"resize", "book", "--memory", "3G"}),
              HasSubstr("was not resized: lost first"));
  EXPECT_EQ(must(etcd.directory->find("book"))->record.successions_barred, 1);
}

TEST_F(HostsWord, AnUpgradeThatWasNeverSentBarsNoOther) {
  const protocol::Lookup before = must(etcd.directory->create(record));
  first.close();
  EXPECT_THAT(error_from(cli::resize_command(), {"resize", "book", "--memory", "3G"}),
              HasSubstr("was not resized"));
  EXPECT_EQ(must(etcd.directory->find("book"))->revision, before.revision);
}

TEST_F(HostsWord, AnUpgradeWhoseProgramIsNotTakenBarsNoOther) {
  record.spec.heap_bytes = 256 * kMiB;
  const protocol::Lookup before = must(etcd.directory->create(record));
  ON_CALL(first, has_program).WillByDefault(Return(false));
  EXPECT_CALL(first, store_program).WillOnce(Return(fail("its disk is full")));
  EXPECT_THAT(error_from(cli::upgrade_command(), {"upgrade", "book", "--", CCR_GUEST}),
              HasSubstr("was not upgraded: its disk is full"));
  EXPECT_EQ(must(etcd.directory->find("book"))->revision, before.revision);
}

TEST_F(HostsWord, ARejectedSecretChangesNeitherAGatewayNorARecord) {
  const protocol::Lookup before = must(etcd.directory->create(record));
  const std::string mark = directory::GatewayInfo::mark_of("edge");
  must(etcd.directory->set_draining(mark, true));
  secret = etcd.folder.write("another", std::string(32, 'x'));
  EXPECT_THAT(error_from(cli::drain_command(), {"drain", "edge", "--undo"}), HasSubstr("secret"));
  EXPECT_THAT(error_from(cli::drain_command(), {"drain", "edge", "--undo", "--gateway"}),
              HasSubstr("secret"));
  EXPECT_TRUE(must(etcd.directory->is_draining(mark)));
  EXPECT_THAT(error_from(cli::resize_command(), {"resize", "book", "--memory", "3G"}), HasSubstr("secret"));
  EXPECT_EQ(must(etcd.directory->find("book"))->revision, before.revision);
}

TEST_F(HostsWord, AnUpgradeThatItsHostCallsFailedIsBarredToo) {
  must(etcd.directory->create(record));
  EXPECT_CALL(first, upgrade)
      .WillOnce(Return(fail("{}", wording::kSuccessionUnderWay)))
      .WillOnce(Return(fail("etcd has not answered the swap")));
  for (const uint64_t barred : {0, 1}) {
    EXPECT_THAT(error_from(cli::resize_command(), {"resize", "book", "--memory", "3G"}),
                HasSubstr("was not resized"));
    EXPECT_EQ(must(etcd.directory->find("book"))->record.successions_barred, barred);
  }
}

TEST_F(HostsWord, ADrainDoesNotChooseBetweenCopiesThatDiffer) {
  record.dispute.open = true;
  must(etcd.directory->create(record));
  EXPECT_THAT(error_from(cli::drain_command(), {"drain", "first"}), HasSubstr("the copies of book differ"));
  EXPECT_FALSE(must(etcd.directory->is_draining("first")));
}

TEST_F(HostsWord, AnUpgradeChoosesBetweenCopiesThatDifferOnlyIfToldTo) {
  record.dispute.open = true;
  must(etcd.directory->create(record));
  EXPECT_CALL(first, upgrade).WillOnce(Return(fail("it was asked")));
  EXPECT_THAT(error_from(cli::resize_command(), {"resize", "book", "--memory", "3G"}),
              HasSubstr("the copies of book differ"));
  EXPECT_THAT(error_from(cli::upgrade_command(), {"upgrade", "book", "--memory", "3G", "--", CCR_GUEST}),
              HasSubstr("the copies of book differ"));
  EXPECT_THAT(error_from(cli::resize_command(), {"resize", "book", "--memory", "3G", "--keep-primary"}),
              HasSubstr("it was asked"));
}

TEST_F(HostsWord, AHostIsNotEmptyWhileItMayHaveALastCopy) {
  EXPECT_EQ(must(remains_on_second()).awaited, "");
  hold(second, {9, Role::kWitness, "second", second.info.address});
  EXPECT_THAT(error_of(remains_on_second()), HasSubstr("etcd has lost the record of book"));
  record.replicas.clear();
  must(etcd.directory->create(record));
  EXPECT_THAT(must(remains_on_second()).awaited, HasSubstr("a copy of book, which is down"));
}

TEST_F(HostsWord, AWorkloadThatIsStartingHoldsUpADrainAndIsNotRecordedThere) {
  directory::HostInfo starting = second.info;
  starting.primaries = 1;
  ON_CALL(second, report).WillByDefault(Return(HostReport{starting}));
  EXPECT_THAT(must(remains_on_second()).awaited, HasSubstr("starting"));
  must(etcd.directory->set_draining("first", true));
  EXPECT_THAT(error_of(etcd.directory->create(record)), HasSubstr("first is being drained"));
}

TEST(Vacancy, ABridgeAndItsLapsedWitnessAreOnTheirHosts) {
  const Record record{.bridge = {{{1, Role::kWitness, "log"}, {2, Role::kWitness, "lapsed"}}}};
  for (const char* host : {"log", "lapsed"})
    EXPECT_EQ(cli::copies_on(record, host).at(0).role, Role::kWitness);
}

TEST(Vacancy, RoomIsCountedForAllWorkloadsTogether) {
  const Record record{.spec = {.heap_bytes = 600 * kGiB}, .primary = {.id = 1, .host = "leaving"}};
  const std::vector hosts{roomy_host("leaving"), roomy_host("spare")};
  EXPECT_EQ(error_of(cli::check_room(hosts, {record}, "leaving")), "");
  EXPECT_THAT(error_of(cli::check_room(hosts, {record, record}, "leaving")),
              HasSubstr("no other host has room"));
}

}  // namespace
}  // namespace ccr::testing
