# One tick for all gateways

This goes on from [latency.md](latency.md). Unless a row says otherwise, each figure is one run of `bench/rack` for 6 to 10 s, on 32 vCPUs of AMD EPYC
(family 26) under Linux 7.3. That machine's speed drifted by 15% within an hour, and by more between days.

## The problem

Twenty guests had a p99 of 18.7 ms, and 0.46 ms with no replication. With witnesses on tmpfs it was 3.7. That pointed at the disk, but the disk
took under 1 ms. What tmpfs mostly saved was CPU, and the machine stands at a cliff: a thread waits 17 µs for a core after each wake-up while 20 cores are busy,
and about 100 µs from 24, though a quarter of the time is idle. A reply passes some fourteen wake-ups.

Each gateway also chose its own tick, by doubling, so a rack swung between too short and too long, and two gateways' batches often made two epochs.

## Every microsecond

From a temporary build that stamped each batch at each stage. Mean / p99 in µs, after the wait for the tick, which averages half of it.

| Stage | 5 guests, tick 500 µs | 20 guests, tick about 1,500 µs |
|---|---|---|
| The gateway wakes | 31 / 84 | 72 / 347 |
| It reads its clients | 19 / 72 | 43 / 210 |
| To the primary | 34 / 86 | 62 / 315 |
| The guest runs, and closes the epoch | 124 / 252 | 319 / 820 |
| Encoding | 45 / 94 | 143 / 364 |
| To the witness | 49 / 113 | 94 / 373 |
| Its disk | 212 / 382 | 391 / 869 |
| The acknowledgement | 47 / 129 | 78 / 362 |
| To the gateway | 58 / 126 | 71 / 355 |
| It writes to its clients | 36 / 87 | 111 / 349 |
| In all | 660 / 1,007 | 1,389 / 2,621 |

The load client adds 0.33 to 0.5 ms, which the floor has too. No stage is large. The largest part is the tick itself, and the cores set that.

| Cores, of 23.4 busy | | Of which |
|---|---|---|
| Load client | 5.7 | 3.8 in `send` and `recv` |
| Gateways | 5.0 | 3.5 in `send` and `recv` |
| Primaries' threads | 4.7 | 1.6 zstd, 0.9 `send`, 0.5 TLS |
| Guests | 3.1 | |
| Standby | 1.9 | 0.5 zstd |
| Witnesses | 1.9 | |

So 14 cores go to requests whatever an epoch costs, and the 9 that are left below the cliff buy about 550 epochs a second for each guest.

## What ships

- The primary sets one tick for all its gateways, on its own clock, and keeps the epoch open for a gateway that is usually punctual.
- The tick aims at the primary's thread waiting for a core for a tenth of its time, which `/proc/thread-self/schedstat` tells. It moves by 2% in 20 ms near
  that aim, and by 15% when two samples in a row are far off. One late wake-up used to add a quarter, and the p99 follows the longest ticks.
- Four epochs may be in flight, and a busy guest's epoch lasts 1 ms or one tick, unless its stores fault. With 4 ms the highest rate was 293,000 a second, and with 1 ms 464,000.
- Where the quickest epoch is held over 1 ms, the tick is at least 1 ms. On separate machines 0.5 ms doubled the packets and gained nothing.

## What lost

| Option | Twenty guests' p99, ms |
|---|---|
| A fixed tick of 1.25, 1.5, 2 or 3 ms | 12, 5.3, 4.0, 5.2 (pooled). The best moves with the machine and the day. |
| An aim of 4%, 7%, 10%, 12% or 14% | 5.4, 5.1 to 5.6, 3.6 to 4.6, 4.4, 3.8 to 5.0 |
| An aim that rises with the tick | No better here. On slower cores 40 to 1,540, against 22 to 104. |
| Each workload's whole chain pinned | 8 to 16, on only 17 cores. Some vCPUs are slower than others, and their workloads are the worst. |
| Only primary and guest pinned together; with the witness; with the gateways | 14.8; 9.1; 15.1, between unpinned runs of 7.4 and 5.8 |
| `SCHED_FIFO`; `SCHED_BATCH` | 11 to 115; 26 |
| A spinning idle task on every core, so that none halts | 160 to 350, against 77 to 162, on slower cores |
| No zstd | 1.5 cores less, and 4.1 where the same fixed tick gave 8 to 18. But 2.0 Gbit/s for 0.77, and the bytes are an aim too. |
| zstd's fastest level for replies | 0.15 core less |
| The witness writes from its event loop | About 0.3 ms less. A stalled disk would then silence its heartbeats. `experiments/witness_append` has it as `--submit inline`. |
| Waiting up to 1.5 ms for a late gateway, not 0.4 | 5.1 against 5.8 and 6.3 here, but 40 to 393 against 40 to 95 on slower cores. |
| Two epochs in flight, on slower cores | 23 to 25, against 22 to 25 with four |
| Link-time optimisation; half the client's threads | No change |

## The mistake that one machine hid

All of that was tuned with a longest tick of 4 ms. The first alternating run on another machine, with older cores (family 25, Linux 6.18), gave 77 to 162 ms, against 17
to 19 for version 0.1.0. Those cores cannot do 250 epochs a second for twenty guests, and some workloads fell a second behind. Taking cores away showed the same here:

| Cores | Longest tick 4 ms | 16 ms |
|---|---|---|
| 20 | 84 | 14 |
| 16 | 549 | 63 |

The slower machine was then still at 22 to 25 ms, because a long tick's batch took more than the 1 ms of a busy epoch, and was split. An epoch now lasts a tick at least.

That machine had one more lesson. With five guests it gave 6.0 ms, where the baseline gave 3.7, and the tick stood near 3 ms with two thirds of the cores idle. Its threads
wait a tenth of their time even then, so waiting alone does not show a shortage. The aim is now 35% while less than half of the machine is busy, and 10% from 65%. The tick there went back to 0.5 ms, and the
p50 from 3.8 ms to 2.1. The measure is `/proc/uptime`'s idle time, since `/proc/stat` is far longer and is read on the path of replies.

## A stall of the whole host

Ten standbys on one host sometimes stalled together for 100 to 225 ms. The process's table of descriptors was growing, and with threads that waits for an RCU grace period.
A host now grows it before it serves, and logs any stall over 100 ms. That may be what the untraced pauses of version 0.1.0 were, but it is not proven.

With twenty guests each workload also stalls for 10 to 30 ms every ten seconds or so, which sets the p99.9. With witnesses on tmpfs the longest wait is 14 ms, so the shared
disk has a part in it. That guess was mostly wrong: [witness-submission.md](witness-submission.md#the-stalls-of-10-to-30-ms) has the traces.

## Twenty verifies at once

They held a standby's threads in `mmap`, and the first suspect was the table of hashes that a copy's thread maps. But `perf trace` showed the same waits in
`madvise` for a new page, and in `mprotect` under `malloc`. By the `mmap_lock` tracepoints, the process's mmap lock was in use for 0.2 s in three rounds,
while threads waited 60 s for it. Half of that was page faults, mostly of threads without a name of their own, such as the eighty that hash. Those have a low priority. The likely
account is that the lock passes to one that is asleep, and all behind it wait until it gets a core.

Each row is five rounds of twenty verifies, with 512 MiB resident, 15,000 requests a second and witnesses on tmpfs. The waits are the copies' threads' calls of over 3 ms.

| The threads that hash | Longest wait, ms | Sum of waits, s | A round takes, s |
|---|---|---|---|
| Four new ones for each copy, all at once | 399 | 17.2 | 0.7 |
| The same, with the table touched first | 410 | 12.0 | 0.75 |
| The same, at normal priority | 100 | 3.0 | 0.6 |
| A lasting pool of sixteen; with the table touched first | 305; 194 | 5.9; 2.6 | 0.8 |
| **One copy at a time**, twice | 102, 49 | 1.7, 0.8 | 1.0 |
| The same, with the table touched first | 40 | 0.7 | 0.95 |

Taking turns is two lines, and ships. The wait is shorter, not gone: a copy's thread still shares that lock with every other.

## What would help next

1. One link between two hosts for all their workloads, so that one wake-up serves many. It helps the standby and the gateways, which are shared.
2. Submitting the witness's write from the event loop without blocking, through io_uring. [That is now done](witness-submission.md).
3. A cheaper path to clients than a TCP send and receive for each request.

## The settings of 0.6.0

A guest with a backlog hands its epochs to the host up to eight at a time. A witness's own loop writes while a sync takes under 75 µs, and otherwise io_uring or a thread does.

Busy hosts, gateways and guests **poll** in place of sleeping, until about four fifths of the cores are busy, the tick would pass 0.6 ms, or a CPU quota stalls them.
A primary reads its address again as soon as all that it has read is released. Until then it waits for a tick, or for as long as epochs have lately queued, up to 25 ms.
Unless the primary polls and its replicas are near, gateways read heavy traffic together on a **tick**, so that it makes one epoch.
The primary sets the tick between 0.25 and 16 ms, by how long it waits for a core. Far replicas raise that floor to a third of their answer's time, up to 1 ms.
While the tick is 2 ms or more and input has waited 20 ms, a gateway skips ticks, and reads just after it writes replies.

In a surge, a tick of 2 ms or more doubles at each sample. A guest and its primary's thread then gain a step of priority for each 4 ms that its oldest input has waited, up to ten. With an address they gain all ten at once, and so do its replicas.
A thread that waits for its core for over 40% of 8 ms moves to another, among those that it is allowed.
In a process with ten loops or more, those with thin traffic stay put, and space their timers while those fire late.
