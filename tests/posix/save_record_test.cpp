// What a program that ends tells its host about its files, and which ends are undone instead.
#include <gmock/gmock.h>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using channel::Refusal;
using channel::SaveRecord;
using ::testing::HasSubstr;

constexpr std::array kSetbacks{"lose_a_child",    "lack_file_space",           "lack_memory",
                               "start_a_program", "lack_a_descriptor_to_read", "lack_a_pipe"};

TestOptions small_server() { return {kServer, 128 * kMiB}; }

// All that it has told its host. The last is its ending.
std::vector<Refusal> await_ending(ServerHost& host) {
  std::vector<Refusal> told;
  host.run_until([&] {
    std::ranges::copy(host.guest().take_refusals(), std::back_inserter(told));
    return !told.empty() && told.back().is_ending();
  });
  return told;
}

std::vector<Refusal> terminate(ServerHost& host) {
  host.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGTERM)));
  return await_ending(host);
}

SaveRecord record_after(std::initializer_list<const char*> cases) {
  ServerHost host(small_server());
  for (const char* name : cases) host.play(name);
  host.fail_over_at_rest();
  return terminate(host).back().save_record();
}

bool has_failed_child(const std::vector<Refusal>& told) {
  return std::ranges::count(told, Refusal::Reason::kLastChildFailed, &Refusal::reason) != 0;
}

TEST(SaveRecord, IsCleanOnlyWithAFileThatTheProgramHasWritten) {
  EXPECT_EQ(record_after({}), SaveRecord::kNoFile);
  EXPECT_EQ(record_after({"write_nothing_that_lasts"}), SaveRecord::kNoFile);
  ServerHost starter({.program = kServer, .arguments = {"", "write_a_pid_file_and_wait"}});
  EXPECT_EQ(terminate(starter).back().save_record(), SaveRecord::kNoFile);
  for (const char* name : {"write_in_proc", "end_with_a_save", "end_with_an_empty_save"})
    EXPECT_EQ(record_after({name}), SaveRecord::kClean) << name;
}

TEST(SaveRecord, NoLaterFileMendsASetback) {
  for (const char* setback : kSetbacks)
    EXPECT_EQ(record_after({setback, "write_in_proc", "end_with_a_save"}), SaveRecord::kSetback) << setback;
}

TEST(SaveRecord, ARefusedCallIsASetbackIfASaveMayNeedIt) {
  for (const char* setback :
       {"lack_a_second_mapping", "lack_an_exchange", "lack_a_call_in_a_child", "lack_a_character_set"})
    EXPECT_EQ(record_after({setback, "end_with_a_save"}), SaveRecord::kSetback) << setback;
  EXPECT_EQ(record_after({"lack_what_no_save_needs", "end_with_a_save"}), SaveRecord::kClean);
}

TEST(SaveRecord, AnotherSignalEndsAProgramOnlyIfItHasAFile) {
  ServerHost host(small_server());
  host.play("exit_on_sighup");
  host.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGHUP)));
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("written no file"));
  host.fail_over();
  host.play("write_in_proc");
  host.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGHUP)));
  EXPECT_EQ(await_ending(host).back().save_record(), SaveRecord::kClean);
}

TEST(SaveRecord, ALateExitWithNoFileIsACrashToo) {
  ServerHost host(small_server());
  host.play("exit_later");
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("written no file"));
}

TEST(SaveRecord, IsToldAgainAfterAFailover) {
  ServerHost host(small_server());
  host.play("end_with_a_short_write");
  const Refusal ending = terminate(host).back();
  EXPECT_EQ(ending.save_record(), SaveRecord::kSetback);
  host.fail_over_at_rest();
  EXPECT_EQ(await_ending(host).back(), ending);
}

TEST(SaveRecord, AFailedLastChildIsToldApartFromAnOlderOne) {
  ServerHost saver(small_server());
  saver.play("end_with_a_child_without_memory");
  EXPECT_TRUE(has_failed_child(terminate(saver)));

  ServerHost host;
  host.play("end_before_its_helper_fails");
  const std::vector<Refusal> told = terminate(host);
  EXPECT_FALSE(has_failed_child(told));
  EXPECT_EQ(told.back().save_record(), SaveRecord::kSetback);
  EXPECT_EQ(host.query(EventKind::kReadFile, "saved"), "all");
}

TEST(SaveRecord, AChildFinishesItsSaveAfterItsParentHasEnded) {
  ServerHost host;
  host.play("end_before_its_child");
  EXPECT_EQ(terminate(host).back().save_record(), SaveRecord::kClean);
  EXPECT_EQ(host.query(EventKind::kReadFile, "saved"), "all");
}

TEST(SaveRecord, ARealSignalEndsAProgramInSpiteOfASetback) {
  ServerHost host({kServer, 64 * kMiB});
  host.tell("save_late_on_a_full_disk\n");
  host.run_until([&] { return host.received[TestHost::kClient] == "full"; });
  host.query(EventKind::kSignal, as_text(data_of(SIGTERM)));
  host.ask("\n");
  EXPECT_EQ(host.query(EventKind::kReadFile, "saved"), "all");
}

TEST(SaveRecord, AnUnaskedExitAfterASetbackIsACrash) {
  for (const std::string lines : {"lose_a_child\nexit", "lack_memory\nexit_at_once",
                                  "exit_after_a_failed_save", "exit_before_its_child"}) {
    ServerHost host(small_server());
    host.tell(lines + "\n");
    EXPECT_THAT(host.run_until_crash().reason, HasSubstr("would have ended unasked")) << lines;
  }
}

}  // namespace
}  // namespace ccr::testing
