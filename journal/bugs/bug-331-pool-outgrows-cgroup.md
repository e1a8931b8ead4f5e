# 331: spare buffers outgrew a container, and Linux killed the daemon

Each daemon ran in a memory cgroup of its own, with default flags, while a client wrote and read values of 200 KB. Two uses of memory are new in 0.5.0, and optional: the pool of touched buffers, and the entries kept for a laggard.
Both were sized by the machine's memory, or by nothing. It was never released.

| Most memory, MiB | 0.4.0 | Before | Now |
|---|---|---|---|
| A gateway, limited to 14 | 6 | Killed | 6 |
| The primary's host, with no fault | 32 | 69 | 34 |
| The same, limited to 56, with a frozen standby | 33 | Killed, even with a small pool | 37 |

Both now keep to the cgroup's limit. The default of `--memory` stays the machine's: a guest that reserves more than its container has, and uses less, ran on 0.4.0.

`MemoryLimit` tests the reading. No test in CI makes a cgroup.
