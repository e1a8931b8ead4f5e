"""`ccr upgrade` works while the primary is on the cluster's only newer CPU.

Trigger: host1 and host3 lack one CPU feature. The workload is created on host1, and moved to host2. The
control hides no feature.
"""

import time

from lab import Counter, main, say, sh

# Hides RDRAND from the process that loads it. It needs a CPU that can trap CPUID (cpuid_fault in
# /proc/cpuinfo).
SHIM = r"""
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

static void answer(int number, siginfo_t* info, void* context) {
  greg_t* r = ((ucontext_t*)context)->uc_mcontext.gregs;
  if (info->si_code != SI_KERNEL || *(unsigned short*)r[REG_RIP] != 0xa20f)
    return (void)signal(number, SIG_DFL);
  unsigned leaf = r[REG_RAX], a, b, c, d;
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  __cpuid_count(leaf, (unsigned)r[REG_RCX], a, b, c, d);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  if (leaf == 1) c &= ~bit_RDRND;
  r[REG_RAX] = a, r[REG_RBX] = b, r[REG_RCX] = c, r[REG_RDX] = d, r[REG_RIP] += 2;
}

__attribute__((constructor)) static void begin(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer, .sa_flags = SA_SIGINFO}, 0);
  if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0) != 0) _exit(99);
}
"""


def restart(lab, hosts, older):
    (lab.dir / "shim.c").write_text(SHIM)
    sh("cc", "-shared", "-fPIC", lab.dir / "shim.c", "-o", lab.dir / "shim.so", check=True)
    shim = ("env", f"LD_PRELOAD={lab.dir}/shim.so")
    assert sh(*shim, "true").returncode == 0, "this CPU cannot trap CPUID"
    lab.kill(*hosts)
    lab.start(*hosts, before=shim if older else ())
    time.sleep(7)  # until etcd lists the new processes


def scenario(lab, trigger):
    restart(lab, ["host1", "host3"], trigger)
    lab.create(memory="64MiB")
    counter = Counter()
    assert lab.ccr("switchover", "kv")[0] == 0 and lab.protected() and lab.status()["primary"] == "host2"
    say("rehearsal:", *lab.ccr("upgrade", "kv", "--check", "--", "ccr-kv"))
    counter.worst()
    code, text = lab.ccr("upgrade", "kv", "--", "ccr-kv", timeout=150)
    waited = counter.worst()
    lab.protected()
    status = lab.status()
    say(code, text, f"\nlongest wait {waited:.1f} s;", status["state"], status["reason"], counter.error)
    if code or waited > 5 or counter.error or status["state"] != "protected":
        return (
            f"upgrade exited with {code}, a client waited {waited:.1f} s, and the workload is "
            f"{status['state']}: {text}"
        )


main(scenario)
