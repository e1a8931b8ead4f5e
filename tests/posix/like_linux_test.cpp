// One file runs each case twice: on Linux, and as a guest that fails over in the midst of it.
#include <gmock/gmock.h>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

std::string run_natively(const std::string& program, const std::string& name) {
  std::string folder = std::filesystem::temp_directory_path() / "ccr-posix.XXXXXX";
  CCR_CHECK(::mkdtemp(folder.data()) != nullptr);
  EXPECT_EQ(
      std::system(
          fmt::format("cd '{}' && '{}' {} >notes", folder, program_path(program).string(), name).c_str()),
      0);
  const Bytes notes = must(read_file(Path(folder) / "notes", kGiB));
  std::filesystem::remove_all(folder);
  EXPECT_FALSE(notes.empty());
  return std::string(as_text(notes));
}

class LikeLinux : public ::testing::TestWithParam<const char*> {};

TEST_P(LikeLinux, TheResultsAreTheSame) {
  const std::string guests = ServerHost().play(GetParam()), linuxs = run_natively(kServer, GetParam());
  // Some notes are too long to show whole.
  const size_t alike = std::ranges::mismatch(guests, linuxs).in1 - guests.begin();
  const size_t first = alike - std::min<size_t>(alike, 1500);
  EXPECT_EQ(guests.substr(first, 2000), linuxs.substr(first, 2000));
}

INSTANTIATE_TEST_SUITE_P(
    Calls, LikeLinux,
    ::testing::Values("constructors", "thread_state", "unwinding", "coroutines", "stack_bounds", "locks",
                      "robust_mutex", "cancellation", "cancelled_getline", "many_threads", "spinning",
                      "preempted_stores", "preempted_registers", "small_stack", "nested_handlers", "clocks",
                      "masks", "awaited_signals", "interrupted_calls", "alarms", "signal_stack",
                      "broken_pipe", "duplicates", "pipes", "event_files", "epoll", "poll_and_select", "tcp",
                      "unix_sockets", "names", "files", "folders", "random_paths", "mappings", "mapped_files",
                      "forked_memory", "forked_then_freed", "forked_in_mid_epoch", "forked_files",
                      "forked_pipe", "forked_endings", "odd_files", "odd_sockets", "odd_process",
                      "odd_names_and_times", "random_calls", "random_views", "forked_appends", "forked_waits",
                      "forked_beside_idle_threads", "former_guards", "names_of_other_threads",
                      "timers_that_are_due", "ports_of_udp_sockets", "names_of_services"),
    [](const auto& one) { return std::string(one.param); });

class ForbiddenStore : public ::testing::TestWithParam<const char*> {};

TEST_P(ForbiddenStore, CrashesAsOnLinuxAndIsUndone) {
  const int status = std::system(
      fmt::format("ulimit -c 0; exec '{}' {}", program_path(kServer).string(), GetParam()).c_str());
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
  ServerHost host;
  host.tell(fmt::format("{}\nabort\n", GetParam()));
  EXPECT_THAT(host.run_until_crash().reason, ::testing::ContainsRegex("SIGSEGV|SIGBUS"));
  while (!host.guest().stopped()) ::sched_yield();
  host.drain();
  EXPECT_TRUE(host.guest().roll_back());
  EXPECT_THAT(host.differences(), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Stores, ForbiddenStore,
    ::testing::Values("store_to_a_guard", "store_to_a_wide_guard", "short_copy_into_a_guard",
                      "long_copy_into_a_guard", "fill_through_a_guard",
                      "store_to_a_guard_that_was_just_written", "plain_store_to_a_guard_that_was_just_open",
                      "store_after_munmap", "plain_store_after_munmap",
                      "store_to_what_is_left_of_a_reservation", "store_to_a_guard_that_was_mapped_over",
                      "store_after_munmap_of_a_file", "store_to_a_read_only_file",
                      "store_through_null_with_an_index", "copy_through_null_with_an_index"),
    [](const auto& one) { return std::string(one.param); });

TEST(OwnMalloc, ItsMemoryIsStateFromLibcsFirstCallOn) {
  constexpr char kProgram[] = "ccr-posix-server-with-malloc";
  ServerHost host({kProgram});
  for (const char* name : {"unwinding", "locks", "names", "folders"})
    EXPECT_EQ(host.play(name), run_natively(kProgram, name));
  EXPECT_EQ(ServerHost({kProgram}).play("forked_files"), run_natively(kProgram, "forked_files"));
}

}  // namespace
}  // namespace ccr::testing
