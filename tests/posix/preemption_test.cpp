// Forces a preemption, and the end of an epoch, at every instruction of a tracked store.
#include <gmock/gmock.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

constexpr uint64_t kTrapFlag = 0x100;
constexpr long kEndMark = 0xed874d;  // xchg %r13, %r13

// Lets the guest go on until its next SIGTRAP, with no tick meanwhile.
void run_to_trap(int guest, __ptrace_request how, bool is_running = false) {
  for (long signal = 0;;) {
    if (!std::exchange(is_running, false)) CCR_CHECK(::ptrace(how, guest, nullptr, signal) == 0);
    siginfo_t stop{};
    CCR_CHECK(::waitpid(guest, nullptr, 0) == guest &&
              ::ptrace(PTRACE_GETSIGINFO, guest, nullptr, &stop) == 0);
    if (stop.si_signo == SIGTRAP) return;
    signal = stop.si_signo == SIGPROF || stop.si_signo == SIGALRM ? 0 : stop.si_signo;
  }
}

// Counts only those on the thread's own stack, since no others are preempted. False if the store ends sooner.
bool step(int guest, int instructions) {
  while (instructions > 0) {
    run_to_trap(guest, PTRACE_SINGLESTEP);
    user_regs_struct registers{};
    CCR_CHECK(::ptrace(PTRACE_GETREGS, guest, nullptr, &registers) == 0);
    registers.eflags &= ~kTrapFlag;  // after an iretq, Linux takes it for the guest's own
    CCR_CHECK(::ptrace(PTRACE_SETREGS, guest, nullptr, &registers) == 0);
    if ((::ptrace(PTRACE_PEEKTEXT, guest, registers.rip, nullptr) & 0xffffff) == kEndMark) return false;
    if (registers.rsp < channel::kAliasAddress) --instructions;
  }
  return true;
}

class Preemption : public ::testing::TestWithParam<int> {};

TEST_P(Preemption, AtNoInstructionLosesTheStore) {
  ServerHost host;
  const int guest = host.guest().pid();
  int instructions = 0;
  for (bool is_inside = true; is_inside;) {
    ASSERT_EQ(::ptrace(PTRACE_SEIZE, guest, nullptr, nullptr), 0);
    host.tell(fmt::format("traced_store\n{}\n", GetParam()));
    run_to_trap(guest, PTRACE_CONT, true);
    is_inside = step(guest, ++instructions);
    host.guest().request_epoch();
    ASSERT_EQ(::ptrace(PTRACE_DETACH, guest, nullptr, long{SIGPROF}), 0);
    host.await_notes(ServerHost::kClient);
    host.guest().set_pacing({.paused = true});
    host.close_epoch();
    ASSERT_THAT(host.differences(), ::testing::IsEmpty()) << "after " << instructions << " instructions";
    host.guest().set_pacing({});
  }
  EXPECT_GT(instructions, 20);
}

INSTANTIATE_TEST_SUITE_P(Stores, Preemption, ::testing::Range(0, 5));

}  // namespace
}  // namespace ccr::testing
