# Polling, rationed

This goes on from [tick.md](tick.md). All runs are `bench/rack` on 32 vCPUs of AMD EPYC under Linux 6.18, in slow hours: the skeleton's rows D and H had a p99 of
1.2 and 0.5 ms. To set the machine's drift aside, a temporary build switched ways every 0.5 to 1.5 s of one run, in random order. A figure from such a
run is the worst server's median over its 100 ms slices, so it is lower than a whole run's p99. Differences under 20% are noise.

## The problem

With four guests, half of the machine is idle, and a reply still took 1.3 ms with no disk to wait for. A scheduler trace showed why. A sleeping thread took 40 µs to wake, and
a reply wakes about ten. The thread that woke it paid too: a primary spent a third of its time sending interrupts. The tick added up to 0.5 ms.

## Each change by itself

Four guests with witnesses on tmpfs. Each row adds one change to the row above, unless it says otherwise. The first six are from one run, and the rest from others.

| Change | p50, ms | p99, ms | Busy cores |
|---|---|---|---|
| As 0.3.2 | 1.15 | 3.10 | 13.1 |
| No zstd, replies sent before encoding, 16 epochs in flight | 1.10 | 2.37 | 12.8 |
| A tick of 250 µs | 0.81 | 2.00 | 15.5 |
| No tick | 0.69 | 1.60 | 16.5 |
| Every thread polls for itself, and yields between looks | 0.29 | 1.01 | 29.7 |
| The same without yielding | 0.33 | 3.42 | 29.3 |
| In place of that, shared pollers; and none, in the same run | 0.56; 0.87 | 1.05; 1.39 | 19.8; 15.8 |
| The witness writes to a quick disk itself; and not, in the same run | 0.49; 0.77 | 1.33; 1.92 | 20.1; 21.3 |
| Pollers may take 8% more of the machine, in that run | 0.45 | 0.99 | 21.6 |

The second row's three parts were not told apart on a quiet machine. With a disk, shared pollers gave 1.15 and 2.08 ms against 1.49 and 2.65.

## A poller for each loop, or a few for all

A poller for each loop is simpler, and has the best median while it fits. But four guests have 28 such threads, and from about 24 busy cores whatever still sleeps, such as the
kernel's writer, waited milliseconds: up to 7.8 ms in a trace, mostly for a halted vCPU. The skeleton shows the same: a p99 of 8.7 ms with a thread for each loop, and 0.56 with shared ones.
A standby with twenty workloads could not afford it at all.

`experiments/own_pollers` has that design. It passes tokens round rings of four loops, 40 loops in all. Three runs:

| | Lap p50, µs | p99 | Cores |
|---|---|---|---|
| Sleeping | 182 to 199 | 289 to 321 | 7.0 to 7.4 |
| Each polls for itself | 53 to 57 | 90 to 102 | 31.6 |
| `net::Pollers` | 61 to 64 | 100 to 111 | 9.4 to 11.7 |

Two other ways were thought through and not built. Confining all of a process's polling threads to a few cores would leave the sharing to `sched_yield`, whose meaning changes between kernels.
Letting one loop's thread take the others' turns fails because a guest dies with the thread that started it.

## Wrong guesses

- **That polling alone would lower the p99.** The first whole runs halved the median and had a p99 of 2.8 to 2.9 ms, against 2.4 to 3.3. The one sleeper that was left, the writer, was
  queued behind some other thread for over 0.7 ms, about 70 times a second. Only the witness's own write removed that: 0.52 to 1.15 ms.
- **That the same would help with a real disk.** It gave 3.17 ms against 2.37, since the poller's other loop waits too. So it is done only while writes take under 75 µs.
- **That io_uring's inline submission would help.** 2.30 against 2.08 ms, and in another run 1.95 against 2.14.
- **That short scheduler slices would.** 1.76 against 1.92 ms with four guests, and 72 against 37 with twenty.
- **That the machine's use is signal enough.** With ten guests some hosts found room to poll, and the others' ticks grew. The median rose from 3.2 to 3.7 ms to 4.5. A workload now polls only if its own tick is short, which took the median to 2.9 to 3.1 ms, and the p99 from 8.3 to 9.0 ms to 7.0 to 7.3, on another machine of the same kind.
- **That processes may move eagerly.** In a model of 22 processes, a chance of five times the distance from the limit made all swing together.
- **That a long round is a stall.** Capping it made a saturated poller look merely tight.

The witnesses also lost io_uring for a while, unnoticed: mappings were placed for huge pages, which a ring refuses, and its tests skipped themselves. They now skip only if the kernel refuses the ring itself.

## What it costs

Four guests take about 22 cores in place of 13, all of which were idle. Their witnesses write three times as many batches, each padded to 4 KiB, so logs fill and merge sooner.

Twelve epochs in flight, and spacing them at a third of the quickest hold, were not measured by themselves. Fixed spacings of 100 to 250 µs were within the noise of that rule.

The host's new threads also brought more malloc arenas. An idle witness's host kept 11.8 MiB, and once failed the test's 12. Keeping 1 MiB at an arena's end in place of 2 gave 6.3 to 8.2 MiB, in one run.
