/* Preloaded, it hides RDRAND and MOVBE from a process. It exits with 99 if the CPU cannot trap CPUID. */
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

static void answer(int number, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  if (info->si_code != SI_KERNEL || *(unsigned short*)registers[REG_RIP] != 0xa20f) {
    signal(number, SIG_DFL);
    return;
  }
  unsigned leaf = registers[REG_RAX], a, b, c, d;
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  __cpuid_count(leaf, (unsigned)registers[REG_RCX], a, b, c, d);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  registers[REG_RAX] = a;
  registers[REG_RBX] = b;
  registers[REG_RCX] = leaf == 1 ? c & ~(bit_RDRND | bit_MOVBE) : c;
  registers[REG_RDX] = d;
  registers[REG_RIP] += 2;
}

__attribute__((constructor)) static void begin(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer, .sa_flags = SA_SIGINFO}, 0);
  if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0) != 0) _exit(99);
}
