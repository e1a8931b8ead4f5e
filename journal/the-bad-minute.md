# The rack's bad minute

`bench/rack --guests 20 --burst` had a worst p99 of 139 ms in one run and 1,851 in the next, which failed its check of `protected`. 59e814cd had 199 and 500. The stages in `ccr status` are medians, so they hid when it happened.
The benchmark now reads the cores' and the disk's counters ten times a second, and prints them by period.

## What it showed

Five runs of a minute, on 32 quiet vCPUs of AMD EPYC with one virtio disk and ext4 without a journal. One had 256 MiB resident, and the others 1 GiB. Every check of the load and of `protected` passed; the copies were not compared.

| | Three runs, and the start of the other two | Those two, from 15 s to 50 and 57 |
|---|--:|--:|
| A disk request, ms | 0.2 to 0.3 | 1.0 to 1.4, and up to 14 in a burst |
| Requests a second | 19,000 to 25,000 | 10,000 to 12,000 |
| Written in a burst's best 100 ms, MB/s | 620 to 770 | 450 to 510 |
| Cores busy, and stolen | 25, under 0.2 | 22, under 0.2 |
| Order to reply, median ms | 8 to 10 | 18 |
| The worst server's longest wait in a burst | 150 to 285 | 330 to 695 |
| **Its p99 over the run** | **152, 154, 156** | **434, 455** |

**The disk changes gear, and nothing in ccr does.** No merge or renewal had begun, no segment was being removed, and fewer bytes were written than before. Both times it came after about 10 GB of fresh blocks, as [it does without ccr](merge-cost.md#why-a-rack-on-one-disk-collapsed). It is probably the hypervisor's cache that fills.

A slow disk starts no chain of repairs. Five matchers, which write about 64 MB/s, had their disk capped by a cgroup for 25 s, once at each rate. At 85 MB/s the worst p99 was 487 ms, and at 60 it was 12 s. Both stayed `protected` throughout, with no copy moved, and caught up once it was lifted.

**So the run with 1,851 ms is only half explained.** It had no such counters, and nothing so bad came again. A worse spell would give its p99. But `holding` takes a replica that gets nowhere for 250 ms, or a lapsed lease, so its disk or its cores must also have stopped outright. [The disk does, and parked input made it worse](parking.md).

## The roofline

A burst is 400,000 requests in 200 ms, and two witnesses write 192 bytes for each: 154 MB. At 450 MB/s that takes 340 ms, so the last request waits 140 ms for the disk alone, before any padding. The runs took about 420.
A real rack has twenty disks, each of which then gets 38 MB/s.

| Way out | Why not |
|---|---|
| Compress while the disk is slow | [Split lines](split-lines.md#what-came-after) leave it 5 to 10%, for 1 to 2 µs a request on the thread that limits a burst |
| Stay within 10 GB, by renewing sooner | Forty witnesses need two images each, which is 9 GB before any log |
| Write the logs' space once beforehand | It moves the slow spell into the set-up, and doubles the bytes |

## A wrong guess: priorities

In a surge every loop runs at niceness -10. The log's thread, its io_uring worker and the kernel's worker for direct I/O stay at 0, so I expected them to starve. A temporary build changed its way every 5 s, in random order (`attempts/log-writer-ways.patch`, for 9b280383).
Cells are the ranges over each way's periods on the quick disk, in ms.

| Who writes | Periods | Median reply | Longest wait in the burst: median server | Worst server |
|---|--:|---|---|---|
| **io_uring, and the thread for large batches** | 10 | 7.7 to 9.5 | 101 to 142 | 166 to 261 |
| The thread, at -10 | 19 | 9.0 to 10.4 | 115 to 151 | 180 to 285 |
| That in a surge, and io_uring otherwise | 7 | 7.9 to 8.4 | 114 to 142 | 167 to 284 |
| The witness's loop itself | 7 | 8.0 to 9.2 | 115 to 155 | 151 to 284 |

None gains in a burst, and the thread costs a calm reply 1 ms. On the slow disk all four were within each other's range.

## One sync for a host's two logs

[A model of the appends](rack-bytes.md#one-log-for-a-hosts-two-witnesses) had shown no gain. To bound it in the rack, a temporary build left out the syncs of half the logs, or of all (`attempts/logs-without-syncs.patch`, which loses data). A shared sync cannot beat the first, where those logs wait for no sync at all.
One run with 256 MiB on the quick disk, three periods each, in ms:

| Logs that sync | Requests a second | Median reply | Longest wait in the burst: median server | Worst server |
|---|---|---|---|---|
| **All** | 20,000 to 24,000 | 7.9, 8.1, 9.6 | 117, 137, 151 | 192, 183, 230 |
| Half | 18,000 to 19,000 | 7.2, 7.5, 7.6 | 125, 140, 129 | 182, 176, 190 |
| None | 11,000 to 13,000 | 6.0, 5.9, 6.7 | 98, 104, 102 | 144, 158, 199 |

So one log could take at most a tenth off a calm reply, and nothing that shows off a burst. It would cost a new stored format, and tie two workloads' merges together. Each witness keeps its own.

## Renewals

A minute has none, so one run of 50 s had `--log-limit 256MiB`, with 256 MiB resident on the quick disk. 38 of the 40 witnesses were renewed within 20 s, four times as close together as by default.
The worst server's longest wait in a burst was 173 to 219 ms before them and 162 to 234 among them, and the run's p99 was 133. A calm reply's median rose from 8 ms to 13 at their peak. [The soak](soak.md) has ten minutes of them.

## Bytes

The runs with 1 GiB wrote 20.2 to 21.5 GB before any `verify`, against 33 to 37 for 59e814cd. Of 236 MB/s, about 190 are entries. By the count of requests, 30 are inodes and 15 padding. The images are 4.5 GB.
Only fewer appends would cut the rest. `verify` may now borrow 1 GiB for its sort, in place of 512 MiB, which should end its 0.9 GB of scratch files. That was not measured.
