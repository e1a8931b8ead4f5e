# Bug 16700: primaries and standbys stood still behind other processes' forks

| | |
|---|---|
| Found by | A profile of a request's cost, on a machine that had about half of its CPU stolen. 943205bf has it too |
| How it showed | A lone primary's thread spent 0.65 s of a profile of 4 s inside `waitid`, and its standby's 0.17 s. Seven of thirteen other profiles showed it too |
| Cause | Every 5 ms, each of those loops asked `waitid` whether its guest had ended. That call takes the kernel's `tasklist_lock`, which every start or end of a thread on the machine takes for writing. If the hypervisor then stops that core, or one that waits in line, all such loops of the machine spin until it runs again |
| Fix | The loop polls the guest's pidfd, which takes no lock, and calls `waitid` only once the guest has ended. It costs a descriptor for each guest |
| Test | `Crash.ALookAtALiveGuestCallsNoWaitid` |

A small program made the two calls in turn for 150 s, 19,542 times each, beside compilers and with about half of the CPU stolen.

| | In all, ms | Over 1 ms | Over 10 ms | Longest, ms |
|---|--:|--:|--:|--:|
| `waitid` | 9,938 | 411 | 305 | 103 |
| `poll` | 263 | 16 | 2 | 14 |

A lease lasts 60 ms, so such a stall could also hold replies or start a failover. A quiet machine gains nothing that could be measured.

A trace of those loops' other system calls showed no other that takes a lock of the whole machine at intervals. A new connection's message to conntrack does take one, and once waited 9 ms for it.
