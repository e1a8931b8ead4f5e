# Servers with a main

The customer's servers exist already, and each had to be rewritten around callbacks. `src/posix` is a small Linux inside the guest: to the runtime it is one more guest with callbacks.
So hosts, replicas and gateways needed nothing new, and the sandbox allows no call that it did not allow before.

A prototype settled the outline. Its figures are from three shared cores.

| Question | Chosen | The other way |
|---|---|---|
| How calls arrive | Seccomp traps each, and the hot ones are replaced at link time | Trapping all of them gave Redis 24,000 SETs a second from 50 clients, against 31,000 |
| Threads | libc's own, over `clone` and `futex` | A pthreads of our own would have to match libc's layouts in prebuilt libraries |
| Stacks | In the heap, above a guard | Copying their live parts halved the bytes of 500 busy threads, but was four times slower with 900 idle ones, and broke a coroutine whose stack was a local array |

## What the prototype lacked

**A program's own malloc.** libc calls `malloc` before any constructor, when there was no sandbox yet. jemalloc would then have mapped real memory, outside the state, and lost it in silence at the first failover.
The trap is now set between libc's thread setup and that first call. The layer takes its own memory straight from the heap, since `mmap` may be called with the program's allocator locked.

**Constructors that wait.** The prototype ran `main` as a thread, and constructors before that. Now libc starts on a stack that is state, and the scheduler is what moves to another.

**A full heap.** Exceptions would call the program's `malloc`, and unwind through a signal's frame. So the layer keeps 512 KiB in reserve, and calls that make something lasting fail while that is spent.

**Guards.** A guard was known by a constant at the start of its page, which a client could have had Redis store. It is now random for each workload.
A first version lost the guard of each reused stack, because libc's `MADV_DONTNEED` at a thread's end covers it.

## Clients that nothing held back

[Windows](stream-events.md) have since replaced all of this. Gateways had no window for each connection. In the prototype one client filled the heap through a thread that did not read.
Pausing all input would let that client stop the others. So it is closed at a bound, and the program reads an error, never a clean end after a gap.

A program that reads, but slowly, is different: callbacks take as long as it does, and that holds clients back. Preemption broke this, since input ran ahead between the reader's slices.
The first remedy let the reader go on while its backlog shrank. A test with a reader that computes for 50 ms between reads lost its client all the same.
Now, once 1 MiB is unread, busy threads get up to 25 ms for each further 64 KiB, whether they read or not.

A socket talks to a `Stream`, which can already be full, or closed one way, as those within the program are. Windows, half-close and outbound connections need another `Stream`, and no change to sockets or waits.

## fork

At first it was refused: each way that had been thought of either made clients wait for the whole save, or needed copy-on-write in the tracker. [fork.md](fork.md) has the one that does neither.

## Refusals

They go to the host as numbers, in a ring in the channel, and the host words them. Reading them from the guest's log would have let a client forge events through any server that logs its input.
Each process tells of a refusal once. Remembering that in the state would have lost the event whenever a host died before writing it.

## Results

`tests/posix/debian/run` passed with Redis 7.0.15 on Debian's jemalloc, memcached 1.6.18, Mosquitto 2.0.11 with TLS, and QuickFIX 1.15.1's two servers. On four busy cores the longest wait was
68 to 128 ms when the primary's host was killed, and 1.7 to 2.3 s when the standby's or all hosts went with it.

In all 37 units of Redis's own suite, by `tests/posix/debian/redis-suite`, 1,789 of 1,790 tests passed during 1,428 kills, and each unit ended with equal copies. The other expects a port of the host to be busy.
That took three runs, each of the units that were left: the script's wait for a killed host had a race, and then an overloaded machine's etcd did not answer.

Three more of Debian's servers were tried once the layer was written, chosen by its author. Each kept one connection through two failovers.

| Server | Needed |
|---|---|
| beanstalkd, with its log | Nothing |
| nginx, serving a file | `daemon off; master_process off;` |
| ngIRCd | `-n`, no DNS, and a user called `nobody`, which `/etc/passwd` now has |

Three more were chosen later, by another author than the layer's, because they dial. They and QuickFIX's `tradeclient`, an initiator, are now part of `tests/posix/debian/run`. None needed a change in ccr.

| Server | Needed |
|---|---|
| HAProxy | `-db`. It does without a watchdog timer, two TCP options and a limit on processes, each of which is an event |
| nutcracker | A log file that exists, and `--port P:6379`, since it has a second port for statistics |
| Tinyproxy | `-d` |

A third author chose three before reading the layer or this file: beanstalkd, ngIRCd and lighttpd. Since two of those had been tried above, it added stunnel and Webdis afterwards.
All five are in `tests/posix/debian/run`, whose power cut now drops unsynced writes.

| Server | Built by | Needed |
|---|---|---|
| beanstalkd, with its log | make | Nothing |
| ngIRCd | autotools | `-n`. It forks to look up each client's name, and does without when two arrive at once. Its child calls `alarm`, which children at first lacked |
| lighttpd, with WebDAV | CMake | `-D`, and its own static build with a list of modules, since a guest has no `dlopen`. That refusal left no event, and now does |
| stunnel | autotools | `foreground = yes`. It passes a failure on as a reset, so it was open to [bug 440](bugs/bug-440-reset-reads-as-an-end.md) |
| Webdis | make | Nothing |

The last three were first run after the fixes below, so it is not known which of those they would have needed.

## A sceptic's pass

The same author read the layer for calls that pretend, and ran each suspicion on Linux and as a guest. `tests/posix/program/odd_cases.cpp` keeps them.

| Kind | Found, and mended |
|---|---|
| A wrong result | A reset read as an orderly end. `rmdir("link/")` [removed the target](bugs/bug-441-slash-follows-a-link.md). Within the program, TCP failed a write that Linux takes, with a SIGPIPE |
| Success where Linux fails | `sendfile` from a folder or to no descriptor; `fsync` and `flock` with `O_PATH`; a write lock on a reader; bad times; `getsid` of a stranger; a link named `x/` |
| Failure where Linux succeeds | Seeking and mapping devices; `MSG_TRUNC`; `lchown`; `getprotobyname`; naming a file of `O_TMPFILE` through `/proc/self/fd` |
| State lost in a failover | None |

`mprotect` of unmapped heap still succeeds, since the layer cannot tell that from `malloc`'s memory.

After those changes, and with the tests that save no longer skipped, Redis's suite passed 1,791 of 1,792 tests during 749 kills, with the same failure as before. Seven short units ended before their first kill.

## Redis's speed on 0.5.0

Thousands of requests a second by `tests/posix/debian/redis-speed --rounds 600`, with everything on one idle 32-vCPU AMD EPYC machine. The guest has Redis's default settings.
"Durable" is Debian's build with `appendfsync always`, a replica, and `WAIT` after each batch of SETs. Each figure is a median of three alternating runs, and a range covers four such sets.

| Clients × pipeline | Guest | Durable | Ratio | Alone | On tmpfs: guest; durable |
|---|--:|--:|--:|--:|--:|
| SET 1 × 1 | 1.3–1.6 | 1.1–1.6 | 0.9–1.3 | 19–29 | 1.5; 5.0 |
| SET 50 × 1 | 38–45 | 14–20 | **2.2–2.6** | 46–65 | 56; 41 |
| SET 50 × 16 | 321–373 | 117–160 | **2.3–2.8** | 344–496 | 386; 268 |
| GET 1 × 1 | 1.3–1.5 | 20–30 | 0.05–0.07 | 25–30 | 4.4; 32 |
| GET 50 × 1 | 39–45 | 62–70 | 0.6–0.7 | 62–67 | 56; 60 |
| GET 50 × 16 | 373–407 | 625–686 | 0.6–0.7 | 499–565 | 454; 650 |

A GET waits for a commit too. A `BGSAVE` of two million keys takes 4.1 to 6.0 s, against 2.2 to 3.0 alone. Meanwhile one client's longest wait is 7 to 19 ms, against 13 to 25.

## Before 0.6.0

The scheduler had changed since these last ran. They ran on four crowded cores of one machine, and no run failed.

| Test | Build | Result | The longest wait of each fault, ms |
|---|---|---|---|
| `tests/posix/debian/run` | 84052eb3 | All 17 passed | A killed primary 20 to 424; with its standby 1,747 to 2,626; a power cut 2,021 to 3,979 |
| The same, linked again | With the fixes of bugs 6307 and 7401 to 7403 | All 17 passed | 28 to 394; 1,798 to 2,802; 2,178 to 3,196 |
| `by-address`: Redis, Mosquitto with TLS, and two of QuickFIX's | 84052eb3 | All passed ten faults each, with no reconnect | One machine 75 to 381; a power cut 3,847 to 5,383 |

`desk-day` also ran for half an hour with [saved turns](spinning.md#saving-up-turns), through 53 failovers, and for seven minutes once steady work restored the rounds, through 13. Both journals were exact. They missed 12,058 of 45 million datagrams, and 589 of 10.5 million.

On those cores, a server that spins with `pause` and counts had 1.6 to 2.2 times the median of one that blocks, in eleven runs of `spin-speed`. On 84052eb3 it had 1.3 to 2.3 times.
