# Who makes the witness's write

This goes on from [witness-disk.md](witness-disk.md) and [tick.md](tick.md). All runs are `bench/rack` with twenty guests, on 32 vCPUs of AMD EPYC (family 26) under
Linux 7.3, with one virtio disk and ext4 without a journal.

## The problem

The event loop handed each batch to a thread, which wrote, synced and signalled back. That thread woke 3.4 times an epoch: for the batch, the write, the flush, and in
a third of the syncs for the inode. Near the [cliff](tick.md#the-problem) each wake-up may wait for a core.

## How it was measured

Whole runs could not rank the options. The same build gave a p99 of 6.1 and then 4.1 ms within two minutes. Giving each workload of one run its own way showed nothing either: five
workloads a way are too few, and the cores that one saves go to all. What worked was a temporary build in which all workloads changed their way together every 0.3 s, in random order, for a minute. The tick then hardly
moves, and the machine's drift falls on all ways alike.

Medians over the 100 ms slices of all servers pooled, from 25 to 27 turns each:

| Way | p50, ms | p99, ms | Busy cores | Why not |
|---|---|---|---|---|
| A thread writes and syncs | 2.85 | 4.64 | 23.40 | It remains as the fallback. |
| The loop writes and syncs | 2.59 | 4.29 | 23.14 | A stalled disk silences its heartbeats. |
| The loop submits by Linux AIO | 2.58 | 4.05 | 22.98 | `io_submit` can wait for the file system. See the next row too. |
| A thread submits by AIO, and the loop collects | 2.64 | 4.35 | 22.99 | A killed process with an AIO context kept its descriptors open for 42 to 110 ms, against 0.2 without. A standby takes over when they close. |
| The loop submits by io_uring | 2.61 | 4.19 | 22.93 | The first try runs on the loop. As far as I know it can wait for ext4's journal, and on older kernels for a frozen file system. Neither was tried. |
| **The same with `IOSQE_ASYNC`, so a kernel worker makes the call** | 2.67 | 4.42 | 23.19 | |

Two more runs had more turns. In the second a turn lasted 2.2 s, so the tick adapted, and about 10% more epochs fitted.

| p50 / p99, ms | Thread | io_uring | With `IOSQE_ASYNC` |
|---|---|---|---|
| 63 to 65 turns of 0.3 s | 3.58 / 6.43 | 3.36 / 5.44 | 3.39 / 5.38 |
| 14 to 15 turns of 2.2 s | 3.49 / 5.76 | | 3.20 / 5.05 |

Whole runs of 10 s, in the order made, with new seeds and the worst server's figures. The new build had other changes of that day too. The machine was slower than for
the published figures, and much slower for the last two.

| Build | p50, ms | p99 | p99.9 | Epochs a second |
|---|---|---|---|---|
| 0.2.0 | 3.52 | 7.23 | 17.9 | 450 |
| New | 4.16 | 7.30 | 21.8 | 377 |
| New | 3.42 | 5.76 | 7.7 | 464 |
| 0.2.0 | 3.20 | 6.53 | 10.5 | 507 |
| New | 3.39 | 5.82 | 19.2 | 468 |
| 0.2.0 | 3.49 | 7.04 | 23.6 | 452 |
| New | 3.01 | 5.82 | 18.7 | 509 |
| 0.2.0 | 3.62 | 6.98 | 12.8 | 461 |
| New | 5.38 | 9.60 | 14.8 | 282 |
| 0.2.0 | 6.53 | 15.74 | 29.2 | 253 |

The p99 is better in four pairs of five. These runs show no gain in the p50 or the p99.9.

`experiments/witness_append` has the first three ways and the last, as `--submit thread`, `inline`, `aio` and `ring`.

## What ships

The loop starts a batch of up to 128 KiB itself, with `IOSQE_ASYNC` and `RWF_DSYNC`. The thread keeps larger batches, changes of segment, seals, and any write that the kernel
refuses or cuts short. Where there is no io_uring, as under most containers' default filters, it writes everything, as before.

One hazard is new. A thread's write ends before its process does, but a ring's may not. A restarted host could read the log's end, append there, and have the dead process's
write land on top. A write in flight keeps its file open, so the writer now locks its segment, and opening waits for that lock.

## The stalls of 10 to 30 ms

Three causes were found. None is in the witness, and none was removed.

| Cause | Evidence |
|---|---|
| Another process on the machine, at nice -10, runs for about 20 ms every 1.05 s. A thread that is queued on its core waits, though other cores are idle. | In a run of 66 s, the 15 slices with a wait over 20 ms lay on a grid of 1.051 s (Rayleigh's R was 0.90). A scheduler trace has that process's bursts at about that interval. Each hits one or two workloads, hence "every ten seconds or so" for each. |
| The kernel's `kdamond` runs for 8 ms every 0.5 s | 7 of the 13 waits over 7 ms in 4.4 s of that trace were behind it. |
| The page cache writes back other programs' files, as it does half a minute after a build | One such burst held the log's writes in the disk's queue for up to 13 ms each, for 80 ms, and all twenty workloads waited 24 to 44 ms. |

With `sync` before the run, a block trace of 9 s had no request that took over 3.6 ms, and two workloads still stalled for 25 and 32 ms. Preparing a segment took under 1 ms a call, apart from zeroing, and changing segments did not show.
etcd is on tmpfs in this benchmark. Why the earlier runs with witnesses on tmpfs had no such stalls is not known.

| Tried | Result |
|---|---|
| Real-time I/O priority for the log's writes, while another file's 200 MB is written back every 0.6 s | p99 of an append 40 to 45 ms, against 36 to 40 without (`ccr-witness-bench`, three runs each) |
| Scheduler slices of 0.5 ms for ccr's threads, so that they preempt sooner, beside a process at nice -10 that runs for 25 ms in each 100 | Of about 2,600 slices of a server, 12 had a wait over 20 ms, against 14 without. The p99 was the same. |

## Where the rest of the time goes

Turning zstd off altogether, measured in the same way, saved 1.0 core and 10% of the p99, for the 2.6 times the bytes that [tick.md](tick.md#what-lost) found. Slices of 100 µs for the witness's threads gained nothing. No other function
of ccr's takes over half a core; the largest are cache and TLB misses, in the standby's prefetch (0.48) and the matcher's (0.34).

The segment's lock hung the witness's fuzzer for 540 s in CI, because it opened a store while still holding the segment that it had written. It now closes that first.
