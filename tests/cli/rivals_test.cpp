#include "cli/rivals.h"

#include <gmock/gmock.h>

#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using protocol::Role;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// After a power cut. The hosts of a deleted one's primary and standby have forgotten it.
cli::Case case_of(protocol::WorkloadId id, const std::string& name, uint16_t port, bool was_deleted) {
  const protocol::Record record{
      .spec = {.id = id, .name = name, .port = port},
      .primary = {1, Role::kPrimary, "p", "p:1"},
      .replicas = {{2, Role::kStandby, "s", "s:1"}, {3, Role::kWitness, "w", "w:1"}}};
  cli::Case found{record.spec,
                  {.copies = {{.member = record.replicas[1], .record = record, .complete = true}}}};
  if (!was_deleted) found.evidence.last_records = {{"p", record}, {"s", record}};
  return found;
}

TEST(Rivals, ADeletedWorkloadGivesUpItsNameOrPortThoughABackupHasIt) {
  for (const auto& [name, port] : {std::pair("book", 9001), std::pair("other", 9000)}) {
    std::vector<cli::Case> all{case_of(1, name, port, true), case_of(2, "book", 9000, false)};
    all[0].evidence.stored = all[0].evidence.copies[0].record;
    all[0].evidence.predates_restore = true;
    EXPECT_TRUE(must(cli::judge_rivals(all[0], all, false)).gives_way);
    EXPECT_THAT(must(cli::judge_rivals(all[1], all, false)).beaten, ElementsAre(all.data()));
  }
}

TEST(Rivals, TheOperatorChoosesIfHostsCannotTell) {
  std::vector<cli::Case> all{case_of(1, "old", 9000, true), case_of(2, "book", 9000, false)};
  all[0].evidence.silent = {"p:1", "s:1"};
  for (const cli::Case& found : all) {
    EXPECT_THAT(error_of(cli::judge_rivals(found, all, false)),
                AllOf(HasSubstr("0000000000000001 (old"), HasSubstr("0000000000000002 (book")));
  }
  EXPECT_THAT(must(cli::judge_rivals(all[1], all, true)).beaten, ElementsAre(all.data()));
}

TEST(Rivals, OneWipedHostDoesNotMakeAWorkloadLookDeleted) {
  std::vector<cli::Case> all{case_of(1, "book", 9000, false), case_of(2, "book", 9000, false)};
  all[0].evidence.last_records.erase("s");
  EXPECT_THAT(error_of(cli::judge_rivals(all[0], all, false)), HasSubstr("several workloads"));
}

TEST(Rivals, OneThatEtcdHasTakenInSinceIsNeitherPreferredNorSetAside) {
  std::vector<cli::Case> all{case_of(1, "book", 9000, false), case_of(2, "book", 9000, false)};
  all[1].evidence.stored = all[1].evidence.copies[0].record;
  EXPECT_THAT(error_of(cli::judge_rivals(all[1], all, false)), HasSubstr("several workloads"));
  EXPECT_THAT(error_of(cli::judge_rivals(all[0], all, true)), HasSubstr("delete it first"));
}

}  // namespace
}  // namespace ccr::testing
