#include <gmock/gmock.h>

#include "channel/program.h"
#include "cli/lost.h"
#include "cli/status_view.h"

namespace ccr::cli {
namespace {

using control::State;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;

class Status : public ::testing::Test {
 protected:
  WorkloadStatus status() const {
    control::CopyReport reported = copy;
    if (reported.record.primary.id == 0) reported.record = record;
    return assess(record, {{"p:1", control::HostReport{.copies = {reported}}}});
  }

  protocol::Record record{.spec = {.name = "book"},
                          .term = 4,
                          .primary = {1, protocol::Role::kPrimary, "p", "p:1"},
                          .replicas = {{2, protocol::Role::kWitness, "w", "w:1"}}};
  control::CopyReport copy{.member = record.primary, .term = 4, .epoch = 9, .primary = {{State::kProtected}}};
};

TEST_F(Status, ComesOnlyFromTheRecordsPrimaryInItsTerm) {
  EXPECT_TRUE(status().is(State::kProtected));
  copy.term = 3;
  EXPECT_TRUE(status().is(State::kDown));
  copy.term = 4;
  copy.member.id = 7;
  EXPECT_TRUE(status().is(State::kDown));
  EXPECT_THAT(assess(record, {{"p:1", fail("refused")}}).report.reason,
              HasSubstr("p does not answer: refused"));
  record.halted = "a timer crashes it";
  EXPECT_EQ(status().report.reason, record.halted);
}

TEST_F(Status, NamesAWitnessThatJoinedAfterEtcdWasRead) {
  copy.record = record;
  copy.record.version += 1;
  copy.record.replicas = {{3, protocol::Role::kWitness, "x", "x:1"}};
  EXPECT_EQ(workloads_json({status()}).at(0).at("witnesses").dump(), R"(["x"])");
}

TEST_F(Status, NamesNoLaggardThatSteppedAsideAfterThePrimaryAnswered) {
  copy.record = record;
  record.version += 1;
  record.lagging = std::exchange(record.replicas, {});
  const Json entry = workloads_json({status()}).at(0);
  EXPECT_EQ(entry.at("state"), "protected");
  EXPECT_EQ(entry.at("witnesses").dump(), R"(["w"])");
  EXPECT_EQ(entry.at("lagging").dump(), "[]");
}

TEST_F(Status, IsUnknownWhileAListedHostIsOnlySlowToAnswer) {
  const std::vector<directory::HostInfo> listed{{.name = "p", .address = "p:1"}};
  const Reports late{{"p:1", tl::unexpected(Error{"timed out", ETIMEDOUT})}};
  EXPECT_TRUE(may_be_running(record, late, listed));
  EXPECT_FALSE(may_be_running(record, late, {}));
  EXPECT_FALSE(may_be_running(record, {{"p:1", tl::unexpected(Error{"refused", EHOSTUNREACH})}}, listed));

  const WorkloadStatus down = assess(record, late);
  WorkloadStatus unknown = down;
  unknown.is_unknown = true;
  EXPECT_EQ(workloads_json({unknown}).at(0).at("state"), "unknown");
  EXPECT_THAT(workloads_text({unknown, down}, 0), HasSubstr("1 down, 1 unknown"));
  EXPECT_EQ(monitoring_code({status(), unknown}), kUnknown);
  EXPECT_EQ(monitoring_code({down, unknown}), 2);
}

TEST_F(Status, SaysWhatTheReplicasOfAWorkloadThatIsDownKnow) {
  Reports reports{{"p:1", control::HostReport{}}, {"w:1", control::HostReport{}}};
  EXPECT_THAT(assess(record, reports).report.reason, HasSubstr("witness w: its copy is gone or damaged"));
  reports["w:1"]->copies.push_back({.member = record.replicas[0], .problem = "No space left on device"});
  EXPECT_THAT(assess(record, reports).report.reason, HasSubstr("witness w: No space left"));
}

TEST_F(Status, NamesTheMergeThatThrottlesAGuest) {
  copy.record = record;
  copy.primary->throttled = "witness w takes epochs too slowly";
  Reports reports{{"p:1", control::HostReport{.copies = {copy}}}, {"w:1", control::HostReport{}}};
  reports["w:1"]->copies.push_back({.member = record.replicas[0], .problem = "it is merging its log"});
  EXPECT_TRUE(is_throttled(record, reports));
  EXPECT_EQ(assess(record, reports).report.throttled,
            "witness w takes epochs too slowly; witness w: it is merging its log");
}

TEST_F(Status, LooksForLostWorkloadsOnlyOnHostsWithCopiesThatNoRecordNames) {
  const std::vector<directory::HostInfo> hosts{{.name = "p", .address = "p:1", .primaries = 1},
                                               {.name = "w", .address = "w:1", .witnesses = 2},
                                               {.name = "idle", .address = "idle:1"}};
  EXPECT_EQ(hosts_with_unrecorded_copies(hosts, {record}), std::set<std::string>{"w:1"});
}

TEST_F(Status, JsonHasThePublicKeys) {
  copy.primary = {.state = State::kUnprotected,
                  .reason = "no standby",
                  .witness = "w",
                  .dirty_bytes = 5,
                  .wire_bytes = 6};
  const Json entry = workloads_json({status()}).at(0);
  const Json expected =
      Json::parse(R"({"name": "book", "state": "unprotected", "reason": "no standby", "term": 4,
      "primary": "p", "standby": null, "witness": "w", "epoch": 9, "dirty_bytes": 5, "wire_bytes": 6, "resync": null})");
  for (const auto& [key, value] : expected.items()) EXPECT_EQ(entry.at(key), value) << key;
}

TEST_F(Status, NamesBothWitnessesTheLaggardsTheNotariesAndWhomItAwaits) {
  record.replicas.insert(record.replicas.begin(), {3, protocol::Role::kWitness, "p", "p:1"});
  record.lagging = {{4, protocol::Role::kStandby, "s", "s:1"}};
  record.notaries = {{"p"}, {"n"}};
  copy.primary = {.state = State::kHolding, .witness = "w"};
  copy.awaited = {"n"};
  const Json entry = workloads_json({status()}).at(0);
  const Json expected = Json::parse(
      R"({"witness": "w", "witnesses": ["w", "p"], "lagging": ["s"], "notaries": ["p", "n"], "awaited": ["n"]})");
  for (const auto& [key, value] : expected.items()) EXPECT_EQ(entry.at(key), value) << key;
  EXPECT_THAT(workloads_text({status()}, 0), ContainsRegex("w,p.*waits for n;.*lagging: the standby on s"));
}

TEST_F(Status, SaysByHowMuchAndWhyAReplicaLagsThoughEtcdWasReadBefore) {
  record.notaries = {{"p"}};
  copy.record = descended_from(record, record);
  copy.record.lagging = {{4, protocol::Role::kStandby, "s", "s:1"}};
  copy.primary = {.state = State::kUnprotected,
                  .lags = {{protocol::Role::kStandby, "s", 3 * kMiB, 2'000'000, "it slept"}}};
  EXPECT_THAT(workloads_text({status()}, 0), ContainsRegex("the standby on s, for 2.* and by 3.*: it slept"));
  EXPECT_EQ(workloads_json({status()}).at(0).at("lags").at(0).at("lacking_bytes"), 3 * kMiB);
}

TEST_F(Status, ShowsTheSealedRecordWhileEtcdHasItsChildOrAnOlderOne) {
  record.notaries = {{"p", "p:1", 1, 1}};
  record.version = 5;
  copy.record = record;
  const Survey survey{{{"p:1", control::HostReport{.copies = {copy}}}}};
  protocol::Record stored = record;
  stored.primary = {7, protocol::Role::kPrimary, "s", "s:1"};
  for (const uint64_t version : {2, 5, 6}) {
    stored.version = version;
    EXPECT_EQ(assess_stored(stored, survey).record, record);
    EXPECT_TRUE(assess_stored(stored, survey).is_releasing());
  }
  stored.version = 7;  // so version 6 was sealed
  EXPECT_TRUE(assess_stored(stored, survey).is(State::kDown));
}

TEST(Versions, TheOlderDaemonsHoldTheClusterBack) {
  const std::vector<HostStatus> hosts{
      {{.name = "a", .version = "0.10.0"}},
      {{.name = "b", .version = "0.9.1"}},
      {Json{{"name", "c"}, {"cpu_features", channel::kRunsVersion2}}.get<directory::HostInfo>()},
      {{.name = "dead"}, "it does not answer"}};
  const std::vector<directory::GatewayInfo> gateways{{.name = "g", .version = "0.10.0"}};
  const Json listed = daemons_json(hosts, gateways);
  EXPECT_EQ(listed.at("hosts").at(2).at("version"), "0.4.0");
  EXPECT_EQ(listed.at("gateways").at(0).at("version"), "0.10.0");
  EXPECT_EQ(listed.at("held_back_by").dump(), R"(["host c","host b"])");
  EXPECT_THAT(hosts_text(hosts, gateways), HasSubstr("version is 0.4.0, held back by host c, host b."));
  EXPECT_THAT(hosts_text({hosts[0]}, gateways), HasSubstr("version is 0.10.0.\n"));
}

TEST_F(Status, ProblemsComeFirstAndSetTheExitCode) {
  std::vector<WorkloadStatus> workloads{status()};
  EXPECT_EQ(monitoring_code(workloads), 0);
  copy.primary = {.state = State::kUnprotected,
                  .resync = {{protocol::Role::kStandby, "s", kGiB, 4 * kGiB, 2.5}}};
  workloads.push_back(status());
  EXPECT_EQ(monitoring_code(workloads), 1);
  copy.primary.reset();
  record.crash = {.count = 1, .reason = "SIGSEGV"};
  workloads.push_back(status());
  EXPECT_EQ(monitoring_code(workloads), 2);
  EXPECT_THAT(workloads_text(workloads, 0),
              ContainsRegex("down.*SIGSEGV.*unprotected.*25% of 4GiB, 3s left.* protected"));
}

}  // namespace
}  // namespace ccr::cli
