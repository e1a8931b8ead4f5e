# What a rack writes

`bench/rack --guests 20 --burst` wrote 34 to 39 GB in a run of 60 s, of which entries were 19. We blamed merges and renewals for the rest. **Such a run has none:** a log reaches about 500 MB, and the first is due from 512 MiB.

## The account

The disk's own counters, by phase. "Before" is two matchers through gateways on a loop device, times ten, on a machine so busy that the primaries compressed their entries. "After" is twenty by address on 32 vCPUs of AMD EPYC, with one virtio disk and ext4 without a journal. Each is one run.

| GB written | Before | After | |
|---|--:|--:|---|
| Creating the workloads | 4.7 | 4.5 | Forty images |
| Warm-up | 1.4 | 1.4 | |
| The 60 s: entries | 11.3 | 11.6 | Twice what the standby got. Uncompressed, and before lines were split, it was about 17 |
| The 60 s: padding, inodes, zeros | 1.8 | 1.6 | |
| `ccr verify`, after the run | 12.1 | 0.9 | Scratch files |
| In all | 31.3 | **20.1** | 59e814cd wrote 36.8 on such a machine |

That run passed its checks. But it lost 2.3 cores to the hypervisor, and its worst p99 was 877 ms, so it says nothing of latency.

## What changed

**A snapshot sorts its log in memory that the host can spare,** up to 512 MiB for each sorter, and only the rest in a file. With two matchers, `verify` wrote 15 MB in place of 1,213.

| Other ways | Why not |
|---|---|
| Scratch files through the page cache | After 30 s they are written back in bursts, which [stall appends](witness-submission.md#the-stalls-of-10-to-30-ms) |
| No sorting: one pass over the log for each 256 MiB of image | Four times the reads here, and by estimate no less CPU |
| The same loan for merges | A merge would keep it for minutes, and most are renewals, which sort nothing |

**A copy's first scrub comes at a random point of its rest.** Before, all hosts began five seconds after `create`, and each read 6.5 MB/s for most of the first minute, though later for only a tenth of the time. The rack read 75 MB/s after the change, against 130 by that figure. Its effect on latency was not timed.

## One log for a host's two witnesses

`experiment-witness-append --submit ring --size 18000 --seconds 2`, on that machine with nothing else running. A shared log is modelled as half as many, each at twice the rate. Three runs each, in turn.

| Space | Logs x appends a second | p50, µs | p99 | Requests for each append |
|---|---|---|---|--:|
| Fresh | 40 x 300 | 753, 748, 699 | 2,358, 2,696, 2,372 | 2.8 |
| | 20 x 600 | 842, 844, 730 | 2,744, 2,863, 2,478 | 2.5 |
| Used again | 40 x 300 | 527, 442, 457 | 1,864, 1,174, 1,166 | 2.4 |
| | 20 x 600 | 461, 419, 450 | 1,345, 1,160, 1,198 | 2.1 |

Sharing saves a tenth of the requests and no time. Two streams seldom wait at the same moment, and one now waits for the other's write. So each witness keeps its own log, and a slow reader pins only that.
Segments that are used again halve the p99, so the disk is quicker after the first renewal than before it.

## What is not known

- **Whether renewals show in a quiet rack's p99.** One run of six matchers of 256 MiB, with `--log-limit 256MiB` on tmpfs, had 37 in 100 s. Its peaks for each 10 s were 336 to 438 ms before the first, and 64 to 885 later, on a machine too busy to judge by. It failed its check of `protected`. A run of twenty for 195 s was refused, since the benchmark wanted 79 GiB of disk.
- **Small batches still double the bytes until the first renewal.** Two matchers by address on a quick disk wrote 2.1 bytes for each byte of entries. [Zeroing](merge-cost.md#zeroing) is the likely cause.
