# The witness's disk

Every reply waits for a durable append, so the log is built for that, and all else has to stay out of its way.

Figures are from an otherwise idle virtual machine: 32 vCPUs of AMD EPYC, one virtio disk, and ext4 without a
journal. They are medians of alternating runs. On a machine that was also compiling, the same p99 ranged from 1.8
to 4.5 ms and hid every difference below.

## How to make an append durable

`experiments/witness_append`: 20 processes, each with 1,500 appends a second of 2,500 bytes at random times. All
that waits goes into the next write. Six runs of 2 s.

| Way | p50, µs | p99, µs (range) | Cores |
|---|---|---|---|
| **A thread, direct writes into zeroed space, `fdatasync`, one in flight** | 683 | 1,567 (1,410-1,807) | 2.8 |
| Two in flight | 628 | 1,548 (1,347-2,437) | 3.4 |
| `O_DSYNC` | 699 | 1,679 (1,513-2,035) | 2.8 |
| Linux AIO from the event loop | 505 | 1,644 (1,215-2,198) | 1.4, without kernel workers |
| AIO, two in flight | 534 | 2,373 (1,522-2,900) | 1.5, the same |
| Aligned to 512 bytes | 862 | 1,901 (1,614-2,209) | 2.6 |
| Into space that is allocated but unwritten | 1,475 | 3,597 (2,868-5,013) | 2.7 |
| Through the page cache | 2,034 | 4,561 (3,424-5,183) | 2.8 |
| Syncing a clean file instead, to skip the inode | 633 | 1,538 (1,268-1,683) | 2.9 |
| No sync, so not durable | 208 | 480 (454-1,175) | 2.7 |
| One log for all 30,000 appends | 294 | 495 (472-670) | 0.7 |
| One log with the disk to itself | 212 | 443 (399-487) | 0.15 |

- Only zeroed space and direct I/O matter. The rest of the wait is twenty writers queuing for flushes.
- One write in flight loses nothing, and it is what tells damage from a torn tail: a good batch proves that the
  one before it was durable.
- AIO has the best median and no better p99. `io_submit` can block, on a stalled disk or on tmpfs, and the event
  loop must not. io_uring was not tried.
- A wrong guess: a block trace showed one inode write for every six log writes, because ext4 without a journal
  syncs timestamps. Avoiding them gained nothing clear, and no document promises that it is safe.
- A shared log is three times better, but only for witnesses in one process. A rack has one witness a host, which
  is the last row, so it was not built.

## Zeroing

A new segment has to be written once before appends to it are quick. Merged segments are reused, so this lasts
only until the first merge. `ccr-witness-bench`, the same load, six runs of 5 s:

| Segments | p99, µs |
|---|---|
| All zeroed beforehand | 1,816 |
| 16 MiB each, zeroed meanwhile in writes of 64 KiB | 2,176 |
| The same in writes of 256 KiB, and of 1 MiB | 3,015 and 2,380 |
| Doubling from 64 KiB, in writes of 64 KiB | 3,294 |

Doubling costs a busy workload its first five seconds, and lets an idle one take 64 KiB, so it stays. The zeroing
is spread over the time that the current segment should last. A dense guest skips it. With doubling segments, the
p99 was 2,196 µs at 1,000 appends a second each, 1,360 µs at 500, and 186 µs on tmpfs at 1,500.

## Merging

A patch that moves bytes cannot be applied twice, and a torn block cannot be patched at all. So a merge writes
changed blocks to free space, and one rename commits them. A snapshot keeps an old manifest alive and needs
nothing else. A truncation erases nothing either: it is a cut that readers obey.

The log is in time order and the image is not. Reading the log once for each part of the image that fits in memory
would take hundreds of passes, so changes are sorted through a scratch file. The first version did that on one
thread, with a growing buffer for each stripe, and read 746 MiB of log in 6.0 s on a busy machine. I blamed the
sorter, and three sorters with fixed arenas gave 5.7 s. A profile by thread showed the reader at its limit,
decompressing held replies. Moving that to its own thread, with larger reads, gave 3.8 s.

A merge that only says "behind" or "not behind" would stop a dense guest for a whole merge at a time. Instead it
earns room for the log as it advances, so the guest is slowed in small steps, to the rate that the disk can merge.

The final store, by `ccr-witness-bench`, three runs each:

| Options | Result (range) |
|---|---|
| `--seconds 22` | p50 961 µs, p99 2,517 µs (2,350-2,864) |
| The same with `--log-limit 64MiB`, so that all 20 merge often | p50 936 µs, p99 3,579 µs (3,322-3,726) |
| `--processes 1 --dense --rate 2500 --resident 1GiB --seconds 25` | Held to 1,429 entries of 240 KiB a second (1,392-1,459), or 350 MB/s |

## Opening

Reading a whole log before answering would hold a restart up for seconds. Each batch carries the witness's whole
state, so opening reads back only to the release mark, and a background pass checks the rest. With 994 MiB of
log and 1 GiB resident, opening took 15 ms. A restore then spent 4.0 s on the log and 1.4 s on the image.

## Testing

`tests/witness/simulated_disk.cpp` sees each call that changes a file, and can build what a power loss just before
it might leave, keeping or losing each unsynced name and each 512 bytes. The test opens that and compares it with
a naive model. It fails if the syncs of the log, the image, the manifest or the directory are left out.

The real programs were also run on ext4 in loop devices, with segments of 256 KiB that merges reused, and values of 100 bytes to 300 KB, so that some segments were zeroed and others not.
All three disks lost power together fourteen times, seven of them with one or all disks full. No confirmed reply was lost, no log was damaged, and the copies were equal each time. Those cuts tear no write; only the simulated disk does.
