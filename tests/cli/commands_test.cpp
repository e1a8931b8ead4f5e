// The ccr program against a cluster that `ccr up` runs.
#include <gmock/gmock.h>
#include <CLI/CLI.hpp>

#include <csignal>

#include "archive/records.h"
#include "cli/set.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::Ne;
using ::testing::StartsWith;

class Commands : public ::testing::Test {
 protected:
  void SetUp() override { start(); }
  void TearDown() override { stop(); }

  void start() {
    const Path log = folder.write("up.log", "");
    up = must(cli::Process::spawn(
        {CCR_PROGRAM, "up", "--dir", folder.path, "--hosts", "4", "--port", std::to_string(port)}, log));
    const auto output = [&] { return std::string(as_text(must(read_file(log, kMiB)))); };
    ASSERT_TRUE(eventually([&] { return up.has_ended() || output().ends_with("ready\n"); }));
    ASSERT_FALSE(up.has_ended()) << output();
  }

  void stop() {
    up.signal(SIGINT);
    ASSERT_TRUE(up.has_ended(Clock::now() + 1min));
    for (const cli::LocalNode& node : manifest().processes) EXPECT_NE(cli::arguments_of(node.pid), node.argv);
  }

  // Both outputs, after "failed: " unless it exited with 0.
  std::string ccr(const std::string& arguments) const { return ccr(arguments, manifest().secret_file); }
  std::string ccr(const std::string& arguments, const std::string& secret_file) const {
    const std::string command = fmt::format("'{}' --etcd {} --secret-file '{}' {} 2>&1 </dev/null",
                                            CCR_PROGRAM, manifest().etcd, secret_file, arguments);
    std::FILE* pipe = ::popen(command.c_str(), "r");
    std::string output;
    for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
    return ::pclose(pipe) == 0 ? output : "failed: " + output;
  }

  std::string create(const std::string& name, int port_offset, const std::string& flags = "",
                     const std::string& arguments = "") const {
    return ccr(fmt::format("create {} --memory 256M --port {} {} -- '{}' --open {}", name, port + port_offset,
                           flags, CCR_GUEST, arguments));
  }

  void kill_all(const std::string& kind) const {
    for (const cli::LocalNode& node : manifest().processes) {
      if (node.kind != kind) continue;
      const cli::Process process = cli::Process::adopt(node.pid);
      process.signal(SIGKILL);
      process.has_ended(Clock::now() + 1min);
    }
  }

  cli::Manifest manifest() const { return must(cli::read_manifest(folder.path)); }
  cli::Cluster cluster() const {
    return must(cli::Cluster::open({.etcd = {.endpoints = CLI::detail::split(manifest().etcd, ',')},
                                    .secret_file = manifest().secret_file}));
  }
  Json workloads() const { return Json::parse(ccr("status --json")).at("workloads"); }
  bool becomes_protected() const {
    return eventually([&] { return !ccr("status --check book").starts_with("failed"); });
  }

  const Folder folder;
  const FreePorts ports;
  const uint16_t port = ports.first;
  cli::Process up;
};

TEST_F(Commands, UpKeepsTheHostsOfItsFolder) {
  EXPECT_THAT(ccr(fmt::format("up --dir '{}' --hosts 5", folder.path.string())),
              HasSubstr("was made with --hosts 4"));
}

TEST_F(Commands, AWorkloadsLife) {
  ASSERT_THAT(create("book", 15, "--primary host1 --standby host2 --witness host3"),
              HasSubstr("primary host1, standby host2, witness host3"));
  EXPECT_THAT(ccr("verify book"), HasSubstr("all 4 copies of book are equal"));
  EXPECT_THAT(ccr("drain host1"), HasSubstr("host1 is drained"));
  const Json book = workloads().at(0);
  EXPECT_THAT((std::vector{book["primary"], book["standby"], book["witness"]}), Each(Ne("host1")));
  EXPECT_THAT(ccr("drain host2"), AllOf(StartsWith("failed"), HasSubstr("host1: draining")));
  ASSERT_TRUE(becomes_protected());
  EXPECT_THAT(ccr("switchover book"), HasSubstr("book has moved"));

  stop();
  start();
  EXPECT_TRUE(becomes_protected());
  EXPECT_THAT(ccr("delete book --yes"), HasSubstr("book is deleted"));
  EXPECT_THAT(create("book", 15), HasSubstr("book is protected"));
  EXPECT_THAT(ccr("events book"), AllOf(HasSubstr("created"), HasSubstr("deleted")));
}

TEST_F(Commands, AChangeIsCheckedAgainstTheRecordThatItReplaces) {
  ASSERT_THAT(create("book", 15, "--primary host1 --standby host2 --witness host3"), HasSubstr("protected"));
  const cli::Cluster site = cluster();
  cli::Change change{must(site.find("book")).spec, {"standby", "hang-limit"}};
  change.values.preferred_standby = "host4";
  change.values.hang_limit_ns *= 2;
  must(cli::check_change(site, change));
  ASSERT_THAT(ccr("set book --witness host4"), HasSubstr("witness host4"));
  const protocol::Spec before = must(site.find("book")).spec;
  EXPECT_THAT(error_of(cli::change_workload(site, change)), HasSubstr("host4 is named for two roles"));
  EXPECT_EQ(must(site.find("book")).spec, before);
}

TEST_F(Commands, ARecordThatNamesAHostTwiceCanBeUsedAndMended) {
  EXPECT_THAT(create("book", 15, "--standby host2 --witness host2"), HasSubstr("named for two roles"));
  ASSERT_THAT(create("book", 15, "--standby host2 --witness host3"), HasSubstr("protected"));
  const cli::Cluster site = cluster();
  const auto name_twice = [](protocol::Record& record) -> Result<> {
    record.spec.preferred_standby = "host3";
    return {};
  };
  must(archive::change_record({*site.directory, *site.notaries, site.security}, must(site.find("book")).spec,
                              name_twice));
  for (const std::string& command :
       {std::string("set book --hang-limit 5s"), std::string("resize book --memory 300M"),
        fmt::format("upgrade book -- '{}' --open", CCR_GUEST), std::string("set book --unset standby")}) {
    EXPECT_THAT(ccr(command), ::testing::Not(StartsWith("failed"))) << command;
  }
}

TEST_F(Commands, AFailedCreateLeavesNothing) {
  EXPECT_THAT(create("book", 0), AllOf(StartsWith("failed"), HasSubstr("already in use")));
  EXPECT_THAT(create("book", 15, "", "--nonsense"), AllOf(StartsWith("failed"), HasSubstr("--nonsense")));
  EXPECT_THAT(create("book", 15, "--witness nowhere"), HasSubstr("nowhere: no such host"));
  EXPECT_TRUE(workloads().empty());
  EXPECT_TRUE(eventually([&] {
    return std::ranges::all_of(Json::parse(ccr("status --hosts --json"))["hosts"], [](const Json& host) {
      return host["memory_used"] == 0 && host["witnesses"] == 0;
    });
  }));
}

TEST_F(Commands, AWrongSecretChangesNothingEvenIfNoHostAnswers) {
  ASSERT_THAT(create("book", 15), HasSubstr("book is protected"));
  const Path wrong = folder.write("wrong", std::string(32, 'x'));
  const std::string prune =
      "apply --prune --yes '" + folder.write("empty.toml", "[workloads]").string() + "'";
  for (const char* command : {"delete book --yes", "drain host1", "recover book --force", prune.c_str()}) {
    EXPECT_THAT(ccr(command, wrong), AllOf(StartsWith("failed"), HasSubstr("wrong secret"))) << command;
  }
  EXPECT_EQ(workloads().size(), 1);
  EXPECT_EQ(ccr("status --hosts").find("draining"), std::string::npos);
  kill_all("host");
  kill_all("notary");
  for (const char* command : {"delete book --yes", prune.c_str()})
    EXPECT_THAT(ccr(command, wrong), AllOf(StartsWith("failed"), HasSubstr("no host answers"))) << command;
  EXPECT_EQ(workloads().size(), 1);

  const std::vector<cli::LocalNode> nodes = manifest().processes;
  const cli::LocalNode& host = *std::ranges::find(nodes, "host4", &cli::LocalNode::name);
  const cli::Process restarted = must(cli::Process::spawn(host.argv, folder.path / "restarted.log"));
  ASSERT_TRUE(
      eventually([&] { return ccr("delete book --yes", wrong).find("wrong secret") != std::string::npos; }));
  // Dead hosts do not block it, but without a quorum it cannot claim success.
  EXPECT_THAT(ccr("delete book --yes"), AllOf(StartsWith("failed"), HasSubstr("book is deleted in etcd")));
  EXPECT_TRUE(workloads().empty());
  stop();
}

TEST_F(Commands, ApplyIsRepeatableAndDeletesOnlyWhenAsked) {
  std::string text =
      fmt::format("[defaults]\nprogram = '{}'\nargs = ['--open']\nmemory = '256M'\n[workloads]\n", CCR_GUEST);
  const std::string empty = "'" + folder.write("empty.toml", text).string() + "'";
  for (int index = 0; index < 4; ++index) text += fmt::format("book{}.port = {}\n", index, port + 15 + index);
  const std::string fleet = "'" + folder.write("fleet.toml", text).string() + "'";
  EXPECT_THAT(ccr("apply --dry-run " + fleet), HasSubstr("4 to create"));
  EXPECT_TRUE(workloads().empty());
  EXPECT_THAT(ccr("apply " + fleet), StartsWith("create book0"));
  EXPECT_THAT(ccr("apply " + fleet), HasSubstr("4 unchanged"));
  EXPECT_THAT(ccr("apply " + empty), HasSubstr("keep book0"));
  EXPECT_THAT(ccr("apply --prune " + empty), HasSubstr("needs --yes"));
  EXPECT_EQ(workloads().size(), 4);
  EXPECT_THAT(ccr("apply --prune --yes " + empty), HasSubstr("book3 is deleted"));
  EXPECT_TRUE(workloads().empty());
}

TEST_F(Commands, RecoverOutlivesTheLossOfEtcdAndUpFollowsRestarts) {
  ASSERT_THAT(create("book", 15), HasSubstr("book is protected"));
  kill_all("etcd");
  std::map<std::string, cli::Process> restarted;
  for (const cli::LocalNode& node : manifest().processes) {
    if (node.kind != "etcd") continue;
    std::filesystem::remove_all(folder.path / node.name);
    restarted[node.name] = must(cli::Process::spawn(node.argv, folder.path / "restarted.log"));
  }
  EXPECT_TRUE(eventually([&] { return manifest().processes[2].pid == restarted["etcd3"].pid(); }));
  ASSERT_TRUE(eventually([&] { return ccr("status").find("1 holding") != std::string::npos; }));
  EXPECT_THAT(ccr("status --check book"), AllOf(StartsWith("failed"), HasSubstr("run `ccr recover book`")));
  EXPECT_THAT(ccr("status other"), HasSubstr("no workload named other"));
  EXPECT_THAT(ccr("recover --all"), AllOf(StartsWith("book is recovered"), HasSubstr("nothing lost")));
  EXPECT_TRUE(becomes_protected());
  stop();
}

}  // namespace
}  // namespace ccr::testing
