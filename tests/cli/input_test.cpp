// Flags, the configuration file and the fleet's file.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "cli/command_line.h"
#include "cli/flags.h"
#include "cli/fleet.h"
#include "cli/keyed_hash.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

struct Probe : cli::Command {
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = cli::add_command(parent, "probe", "", "");
    cli::required(cli::add_size(*app, "--memory", memory, ""));
    cli::add_path(*app, "--data", data, "DIR", "");
    app->add_flag("--no-wait", no_wait);
    return app;
  }
  Result<> run(const cli::Common&) override { return {}; }
  bool takes_program() const override { return true; }

  uint64_t memory = 0;
  Path data;
  bool no_wait = false;
};

class CommandLine : public ::testing::Test {
 protected:
  CommandLine() {
    commands.push_back(std::make_unique<Probe>());
    for (const auto make : {cli::status_command, cli::create_command, cli::recover_command, cli::cp_command})
      commands.push_back(make());
    for (const char* name : {"CCR_ETCD", "CCR_SECRET_FILE", "CCR_CONFIG"}) ::unsetenv(name);
  }

  std::string parse(std::vector<std::string> arguments, std::string_view config = "") {
    arguments.insert(arguments.begin(), {"--config", folder.write("ccr.toml", config)});
    return error_of(cli::parse_command_line(arguments, commands, "", common));
  }
  const Probe& probe() const { return static_cast<const Probe&>(*commands[0]); }

  const Folder folder;
  std::vector<std::unique_ptr<cli::Command>> commands;
  cli::Common common;
};

TEST_F(CommandLine, AMissingNameOrProgramIsAWrongCall) {
  EXPECT_THAT(parse({"recover"}), HasSubstr("name one workload"));
  EXPECT_THAT(parse({"create", "book", "--memory", "1G", "--port", "9000"}), HasSubstr("no program"));
  EXPECT_THAT(parse({"cp", "old:journal", "new:journal"}), HasSubstr("both are NAME:FILE"));
}

TEST_F(CommandLine, AFlagBeatsTheEnvironmentWhichBeatsTheFile) {
  ::setenv("CCR_ETCD", "a:1,b:1", 1);
  ::setenv("CCR_SECRET_FILE", "from-environment", 1);
  const std::string error = parse({"probe", "--secret-file", "from-flag"}, R"(
      etcd = ["c:1"]
      memory = "1G"
      json = true
      [probe]
      memory = "2 GiB"
      data = "state"
      no_wait = true)");
  ::unsetenv("CCR_ETCD");
  ::unsetenv("CCR_SECRET_FILE");
  ASSERT_EQ(error, "");
  EXPECT_EQ(common.secret_file, "from-flag");
  EXPECT_THAT(common.etcd.endpoints, ElementsAre("a:1", "b:1"));
  EXPECT_EQ(probe().memory, 2 * kGiB);
  EXPECT_EQ(probe().data, folder.path / "state");
  EXPECT_TRUE(probe().no_wait);
}

TEST_F(CommandLine, AnEmptyListInACommandsTableHidesTheOneAtTheTop) {
  ASSERT_EQ(parse({"probe"}, "etcd = ['c:1']\nmemory = '1G'\n[probe]\netcd = []"), "");
  EXPECT_THAT(common.etcd.endpoints, ElementsAre());
}

TEST_F(CommandLine, AGuestsArgumentsPassUntouched) {
  EXPECT_EQ(parse({"probe", "--memory=1G", "--", "guest", "--help", "[a,b]", "", "--"}), "");
  EXPECT_THAT(common.after_dashes, ElementsAre("guest", "--help", "[a,b]", "", "--"));
}

TEST_F(CommandLine, MistakesAreNamed) {
  EXPECT_THAT(parse({"probe"}), HasSubstr("--memory is required"));
  EXPECT_THAT(parse({"probe", "--memory", "16"}), HasSubstr("only 16B"));
  EXPECT_THAT(parse({"probe", "--memroy", "1G"}), HasSubstr("unknown flag --memroy"));
  EXPECT_THAT(parse({"prboe"}), HasSubstr("unknown command prboe"));
  EXPECT_THAT(parse({"probe"}, "\nmemroy = 1"), HasSubstr("ccr.toml:2: unknown key 'memroy'"));
  EXPECT_THAT(parse({"probe"}, "[prboe]"), HasSubstr("[prboe] is not a command"));
  EXPECT_THAT(parse({"probe"}, "memory = ['1G']"), HasSubstr("takes one value"));
}

class Fleet : public ::testing::Test {
 protected:
  Result<std::vector<cli::Blueprint>> read(std::string_view workloads) const {
    const std::string defaults =
        fmt::format("[defaults]\r\nprogram = '{}'\r\nmemory = '1G'\r\nargs = ['x']\r\n", CCR_GUEST);
    return cli::read_fleet(folder.write("fleet.toml", fmt::format("\xEF\xBB\xBF{}{}", defaults, workloads)));
  }

  const Folder folder;
};

TEST_F(Fleet, IsComparedWithWhatRuns) {
  const auto fleet = must(read(R"([workloads]
      a = {port = 1}
      b = {port = 2, memory = "2GiB", epoch = "fixed:25ms", args = ["--symbols", 5]}
      c = {port = 3})"));
  EXPECT_THAT(fleet[0].spec.argv, ElementsAre("ccr-matcher", "x"));
  EXPECT_THAT(fleet[1].spec.argv, ElementsAre("ccr-matcher", "--symbols", "5"));
  EXPECT_EQ(fleet[1].spec.fixed_epoch_ns, 25'000'000);

  std::vector<protocol::Spec> running{fleet[0].spec, fleet[1].spec, {.name = "old"}};
  running[0].id = 7;
  running[1].heap_bytes = kGiB;
  const cli::FleetPlan plan = cli::plan_fleet(fleet, running);
  EXPECT_EQ(plan.unchanged, 1);
  EXPECT_THAT(plan.conflicts, ElementsAre());
  EXPECT_THAT(plan.changes.at(0).settings, ElementsAre("memory"));
  EXPECT_EQ(plan.missing.at(0).spec.name, "c");
  EXPECT_EQ(plan.unlisted.at(0).name, "old");

  EXPECT_THAT(cli::plan_fleet(fleet, running, {{.workload = 7, .hash = "of a file that it had"}}).conflicts,
              ElementsAre("a differs from the file in: file"));

  running[1].port = 9;
  EXPECT_THAT(cli::plan_fleet(fleet, running).changes.at(0).settings, ElementsAre("memory", "port"));
  running[1].address = "10.0.5.17/24";
  EXPECT_THAT(cli::plan_fleet(fleet, running).conflicts, ElementsAre());
  EXPECT_THAT(cli::plan_fleet(fleet, running).changes.at(0).settings,
              ElementsAre("address", "memory", "port"));
}

TEST_F(Fleet, AnEmptyListHidesADefault) {
  folder.write("key", "production's");
  const auto fleet = must(read(R"(publish = ["127.0.0.1:5002"]
      file = ["key"]
      [workloads]
      live = {port = 1}
      trial = {port = 2, publish = [], file = []})"));
  EXPECT_EQ(fleet[0].spec.publications.size(), 1);
  EXPECT_NE(fleet[0].users_files_hash(), "");
  EXPECT_EQ(fleet[1].spec.publications.size(), 0);
  EXPECT_EQ(fleet[1].users_files_hash(), "");
}

TEST_F(Fleet, WhatIsNotKnownCountsAsChanged) {
  folder.write("key", "new");
  auto fleet = must(read("[workloads]\na = {port = 1, file = 'key'}\nb = {port = 2}"));
  for (cli::Blueprint& blueprint : fleet) {
    blueprint.spec.streams = protocol::StreamKind::kPaced;
    blueprint.program = {};  // so it cannot save
  }
  std::vector<protocol::Spec> running{fleet[0].spec, fleet[1].spec};
  running[1].id = running[1].conversion = 7;
  const cli::FleetPlan plan = cli::plan_fleet(fleet, running, {{.workload = 7, .conversion = 6}});
  EXPECT_THAT(plan.conflicts, ElementsAre(HasSubstr("a differs"), HasSubstr("not known what it was given")));
}

TEST_F(Fleet, AServerThatKeepsOtherInputsThanARestartGivesIsNotKnown) {
  folder.write("key", "new");
  cli::Blueprint given = must(read("[workloads]\na = {port = 1, file = 'key'}"))[0];
  EXPECT_EQ(given.files_hash_after("of others"), given.users_files_hash());
  given.spec.streams = protocol::StreamKind::kPaced;
  EXPECT_EQ(given.files_hash_after(""), given.users_files_hash());
  EXPECT_EQ(given.files_hash_after("of others"), directory::kUnknownFiles);
  given.files = {};
  EXPECT_EQ(given.files_hash_after("of others"), "of others");
}

TEST_F(Fleet, ANoteInEtcdTakesTheSecretToTest) {
  const auto security = [&](const char* name) { return must(net::Security::load(folder.path / name)); };
  for (const char* name : {"first", "second.old"}) folder.write(name, "the first of two secrets");
  for (const char* name : {"second", "stranger"}) folder.write(name, "the second of two secrets");
  const std::string hash = sha256_hex(as_bytes("a password")),
                    noted = cli::keyed_hash(security("first"), 1, hash);
  EXPECT_NE(noted, cli::keyed_hash(security("first"), 2, hash));
  EXPECT_TRUE(cli::is_noted_as(security("second"), 1, hash, noted));
  EXPECT_FALSE(cli::is_noted_as(security("stranger"), 1, hash, noted));
  EXPECT_FALSE(cli::is_noted_as(security("first"), 1, sha256_hex(as_bytes("another")), noted));
  EXPECT_TRUE(cli::is_noted_as(security("first"), 1, hash, hash));  // as 0.6.0 wrote it
}

TEST_F(Fleet, MistakesAreNamed) {
  EXPECT_THAT(error_of(read("")), HasSubstr("has no [workloads.NAME]"));
  EXPECT_THAT(error_of(read("[workload.a]")), HasSubstr("found 'workload'"));
  EXPECT_THAT(error_of(read("[workloads.a]")), HasSubstr("fleet.toml:5: a: 'port' is missing"));
  EXPECT_THAT(error_of(read("[workloads.a]\nprot = 1")), HasSubstr("fleet.toml:6: unknown key 'prot'"));
  EXPECT_THAT(error_of(read("[workloads.a]\nport = 1\nargs = '-x'")), HasSubstr("args is a list"));
  EXPECT_THAT(error_of(read("[workloads]\na.port = 1\nb.port = 1")), HasSubstr("a and b both have port 1"));
}

}  // namespace
}  // namespace ccr::testing
