# What notaries and a second witness cost a rack

[A busy machine](home-witness.md) had shown the second witness's CPU, but not its latency. So 0.4.0 (9460a18) and 6d9f655 ran in turn on a machine that ran nothing else, by [the manual's method](../docs/performance.md#method).
The aim was a failover at most 10 ms longer than 0.4.0's, and a burst and a kill that pass their checks.

All thirty runs passed their checks. **The aim for failovers is missed, and the p99 is 1.5 to 2.6 times 0.4.0's.**

## Without faults

Cells give seeds 1, 2 and 3. Times are in ms. The p50 is of all requests, and the p99 the worst server's. "Hosts" are those of the primaries and witnesses, without their guests.

| `bench/rack` with | Figure | 0.4.0 | 6d9f655 |
|---|---|---|---|
| `--guests 20 --burst` | p50 | 12.8, 10.8, 11.3 | 18.7, 17.4, 15.6 |
| | p99 | 279, 233, 195 | 348, 311, 352 |
| | Cores in all | 24.5, 24.0, 23.9 | 24.7, 24.4, 24.4 |
| | Hosts' cores | 4.76, 4.58, 4.54 | 5.91, 5.80, 5.80 |
| `--guests 20` | p50 | 9.9, 10.8, 9.7 | 19.5, 20.2, 17.7 |
| | p99 | 19.2, 19.2, 17.2 | 50.2, 74.8, 42.5 |
| | Cores in all | 24.7, 24.7, 24.5 | 24.0, 24.1, 24.1 |
| | Hosts' cores | 4.70, 4.64, 4.64 | 5.70, 5.72, 5.67 |
| | Gateways' cores | 5.50, 5.37, 5.49 | 4.31, 4.34, 4.52 |
| | A guest's epochs a second | 147, 134, 147 | 80, 84, 95 |
| `--guests 4` | p50 | 1.01, 0.90, 0.99 | 1.50, 1.38, 1.31 |
| | p99 | 2.53, 2.85, 2.59 | 4.09, 3.62, 4.54 |
| | Cores in all, with polling | 22.5, 22.8, 22.8 | 22.0, 22.1, 22.2 |
| | A guest's epochs a second | 6,223, 7,111, 6,438 | 4,405, 4,488, 4,818 |

Each workload of 6d9f655 was `protected` for 100.000% of each run. 0.4.0 has no such counter, but every sample of it said `protected`. With twenty guests the load client reported that it did not keep up, in both versions.

- The hosts take 1.06 cores more for 500,000 requests a second. That is 2.1 µs a request, as the busy machine had said.
- That is 4% of the rack's CPU, and yet the median latency of twenty guests doubles. So CPU was a poor guide to the price.
- The cores in all do not rise, because the gateways take a core less, probably since longer epochs make fewer packets.

These runs do not say how much of the wait is for the disk, which now serves forty witnesses, and how much for cores. The same runs with `--witness-dir tmpfs` would.
Nor do they say what hosts with a disk each pay.

## Each by itself

One matcher took 25,000 requests a second on four cores of a busy machine, with witnesses on disk (`bench/rack --guests 1 --memory 1GiB --resident 128MiB`). Each thread's CPU time was read over 10 s, with seeds 1, 2 and 3.

| Threads | ms of CPU a second | µs a request |
|---|---|---|
| All five notaries, and the links to them | 27, 27, 27 | 1.1 |
| The home witness, with its io_uring workers and its scrub | 59, 63, 58 | 2.4 |
| The far witness, likewise | 77, 80, 79 | 3.1 |

The notaries' share is ten notes and four beats a second, whatever the load. With two witnesses in sync no reply waits for them, so the latency above is the second witness's, but for that CPU.

They cost time only in a swap. A temporary build timed 27 of those, with one etcd of three members and five notaries on one disk.

| Part of a swap, ms | 10th percentile | Median | 90th |
|---|--:|--:|--:|
| etcd | 3.9 | 4.7 | 9.7 |
| The notaries' round | 1.3 | 2.1 | 6.0 |

A failover takes one swap after a kill, and two after a silence.

## Failovers

Each run of `--guests 4` has three faults, and the host comes back after each. Cells give the pauses in order, in ms.

| Fault | Seed | 0.4.0 | 6d9f655 |
|---|---|---|---|
| Kill | 1 | 70.8, 72.0, 70.0 | 70.6, 69.7, **90.4** |
| | 2 | 71.1, 70.2, 69.7 | 70.5, **85.8**, **92.5** |
| | 3 | 68.4, 71.5, 77.0 | 70.6, 69.5, 70.0 |
| Freeze | 1 | 226, 235, 223 | 228, 243, **250** |
| | 2 | 223, 229, 223 | 231, **269**, **262** |
| | 3 | 234, 221, 230 | 234, 237, **262** |

Bold pauses are over 10 ms longer than 0.4.0's longest with that seed. By the medians, a run's longest pause grew by 18 ms for a kill and 29 ms for a freeze.

Six kills of nine cost nothing extra, and every run's first fault met the aim. So a round to the notaries need not lengthen a failover.
The slow ones all came after another host had failed and returned. The cause is not known. The step of about 20 ms in the kills suggests a retry or a new dial: `kRetryInterval` and `kLeastDialGap` are that long. That guess [was wrong](failover-timeline.md#why-later-faults-are-slower).
