# Huge pages, and the guest's CPU

In a burst of twenty guests the cores are full, and the guest's 5 to 7 µs are the largest part of a request. All figures are from a
32-vCPU AMD EPYC virtual machine with Linux 6.18, whose cores differed twofold from one minute to the next.

## The roofline

A request writes 2.3 to 3 pages and about 8 lines, and reads a hash bucket, an order or an account, and a path through a book: about 6 lines that
no cache holds, 3 of them in a chain. A random read of shared memory took 412 ns on small pages and 206 ns on huge ones, since a miss of the TLB walks
two levels of tables here. The chain alone is thus 1.2 µs, or 0.6. Parsing, checking and formatting are about 1 µs, and saving and
comparing lines 0.5. So about 2 µs is within reach, and no less without seeing several requests at once, which the callbacks rule out.

## Which views

A probe with declared stores, 7 copies of each at once, in µs a request (median and range):

| On huge pages | CPU |
|---|---|
| Nothing | 6.75 (5.1 to 7.2) |
| Rings and pool | 6.26 (5.0 to 7.6) |
| And the alias | 5.88 (4.2 to 7.0) |
| And the guest's own view, unprotected | 5.20 (4.2 to 5.7) |

Reads come first, and go through the protected view, so that one matters most. But userfaultfd protects shared memory by marks in the lowest
page tables, which a huge page lacks. `mprotect` keeps huge pages, and costs a mapping for each page that is opened. So the view starts read-only,
and a zone (2 MiB, or a 4096th of the image) passes to userfaultfd when one of its pages is first opened. Zones never go back. The guest notes them in its
state, and a parked guest splits and warms the same ones, so a guest that relies on faults is no colder after a failover than it was.

## When to make them

With `shmem_enabled` at `never`, only `MADV_COLLAPSE` gives huge pages.

| Option | Verdict |
|---|---|
| Collapse in the background, whatever is dense | No. Whoever touches the page waits for the copy: 0.3 ms, or 7 ms if the hypervisor must first find the memory. |
| The guest collapses as its heap grows | No. The same wait is then on a reply's path, and a large `malloc` says nothing of what will be touched. |
| The guest collapses what is 7/8 full, once, before it is ready | Yes |
| A fill allocates each one when its first dense block comes | 1 GiB took 1.9 to 2.3 s for 0.85, all of it waiting for the hypervisor |
| The same, with a thread for each one that a dense run is about to reach | No: [it made a rack's fill three times as long](#a-fill-on-a-busy-machine). |
| Four threads for each fill work well ahead, and what they miss stays small | Yes. Wrong guesses are punched out when their blocks come. |
| A thread of the host keeps 2 to 16 empty ones above an image that grows densely | Yes, for primaries and standbys. It also spares both the faults of new pages. |

Freeing part of a huge page splits it, in 15 to 19 µs, and gives that part back. Memory that is freed and used again stays on small pages, and so does
what a heap grows by faster than about 600 MB/s, until the next fill.

## A fill on a busy machine

`fill-rack` took 22.9 s, where 0.3.2 took 12.3, and the standby's event loops stalled for up to 250 ms though they had a core. Uncompressed entries were
a suspect too, but the link was a tenth full. A small program allocated 768 MiB in each way, while one more thread used the mmap lock every 0.5 ms.

| Way | Quiet: MB/s, and that thread's longest wait in ms | With a load average of 100 |
|---|---|---|
| Small pages, 16 threads | 2,400; 4 to 8 | 1,800; 17 to 31 |
| Huge, a new thread for each, 48 at once | 1,200; 40 | 270; 330 to 410 |
| Huge, 16 lasting threads | 2,500; 11 | 300; 97 |
| Huge, 8 lasting threads, four to a call | 1,500; 4 | 560; 50 |

A collapse has a fixed cost that more threads do not hide, most likely its wait for every core to drain its lists of pages. Starting a thread needs the mmap lock
alone, so it waits for each allocation under way, and everyone else waits behind it. So did malloc: by `strace`, two standbys' loops called `mprotect`
over 500 times in one fill, as their backlogs grew their arenas. A standby now widens its arena before its fill, and a fill no longer waits for each huge page.

Each cell is one run of `bench/rack --resident 512MiB --refill standby` on 12.5 Gbit/s: the seconds until all were protected, and then the stalls of over 100 ms that the new standby logged.

| | 4 guests on 13 cores | 10 guests on 32 | Part on huge pages |
|---|---|---|---|
| 0.3.2 | 4.5 | | None |
| A thread for each huge page | 4.1, 11; 5.1, 11 | 19.7, 62 | 96% |
| Four threads that nobody need wait for | 4.5, 5 | | 90% |
| And the wide arena | 4.0, 2 | 5.8, 4 | 93% to 95% |

The two runs with ten guests were 17 minutes apart, on a machine whose speed drifts. Witnesses took 1.0 to 1.4 s in every run, so their 6.7 s did not come back.

One thing got worse, and is not explained. The old standby's death was noticed 0.24 to 0.39 s after the kill, against 0.12 to 0.18 s before, and 0.34 s or more in 0.3.2.
Replies wait meanwhile. By `perf`, a killed host unmaps and frees images before its last sockets close, and small pages are slower to free.

A failover of four guests of 256 MiB paused 74 and 82 ms, against 85 and 89 before this change, and 101 and 870 on 0.3.2, which could not keep up with the load.
Five minutes earlier, the same build paused 98, 99 and 173 ms.

## An idle workload

Twenty idle workloads under `ccr up` each took 3.6% of a core, and 3.4% on 0.3.2 at the same moment, so the aim of 1.5% was missed by both. On that machine a bare
program that only exchanged the same heartbeats over TCP took 1.0% to 1.1%, which is more than all of 0.2.0 took on another.
A workload wakes 210 times a second for heartbeats and gateways, in both versions. The new threads added 0.25 points, which are each host's and not each workload's.
The keeper of huge pages was the largest, with 20 wake-ups a second, and now sleeps until an image is due. That saves 0.04 points, and the total, 3.7%, does not show it.

## What each change gains

Four builds of the instrumented matcher shared each core, so that all met the same machine and a cold cache. Each ran
`ccr-guest-cost --closed-loop N --epoch 1us --seconds 8 -- ccr-matcher --prefill 256MiB`. The cells are the median µs a request, and the range of the ratios to the row above.

| | 256 in flight, 7 cores | 4 in flight, 5 cores |
|---|---|---|
| Before | 7.38 | 8.43 |
| Huge pages (and one early fetch in the tracker, which came at the same time) | 6.03 (0.75 to 0.91) | 7.16 (0.70 to 0.85) |
| The checkpointer | 5.67 (0.92 to 0.94) | 6.75 (0.94 to 0.96) |
| The matcher | 5.00 (0.88 to 0.90) | 6.11 (0.89 to 0.92) |

With a core to itself the last build took 2.6 to 5.7 µs, so the roofline is not reached. What is left is spread thin; the largest parts are
saving lines (10%), patching them (7%) and the order index (8%). At 25,000 requests a second the matcher dirties 310 MB/s, against 311 before.

| Elsewhere | Before | After |
|---|---|---|
| A standby applies a page (`ccr-bench-resync apply --guests 4 --resident-mib 256`, one run) | 0.41 µs | 0.07 µs |
| A fill of 1 GiB, four runs | 0.78 to 0.88 s | 0.71 to 0.94 s, and once 1.59 |
| Parking on 1 GiB, two runs | 2.2 to 2.7 s | 0.35 to 0.43 s |
| Starting with 256 MiB | 1.0 to 1.2 s | 1.1 s, or 3.7 s if 27 start at once and the hypervisor must find the memory |
| Faulting stores to pages in order, the first time after the start | 2.4 to 3.0 µs a page | 4.1 to 4.2, since a zone is cold once it is split |

The checkpointer's share: a sort without branches; one loop for each page where there were four; page checks hashed after the epoch is published, and sent
at the head of the next chunk; no fence for each event; and early fetches of both rings. Replies are still copied twice. The second copy is from the
first-level cache, and saving it would change the ring's format for about 10 ns. The loop still reads the clock for each event, since a stale reading
would let a long callback delay its epoch.

The matcher's share: numbers and times are written and read a word at a time, fields are split by vectors, each side of a book remembers its best price, and
the book, the history and an order's neighbours are fetched early.
