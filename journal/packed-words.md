# Packed words

This goes on from [burst-priority.md](burst-priority.md#a-disk-that-is-a-little-too-slow).

## The problem

A flat entry took 434 bytes a request. Forty logs then write 430 MB/s, which is more than some of the benchmark's disks sustain, and the long burst was 1.3 to 1.7 times 0.4.0's.
zstd halves the bytes, but its 3 µs cost a burst 100 ms.

## What is in them

Bytes a request, from a matcher of 256 MiB in epochs of 6 ms. Inputs are in no entry. Padding to 4 KiB adds about 14 on a disk, and more in shorter epochs.

| | Before | Packed | Made of |
|---|--:|--:|---|
| Words | 301 | 164 | The reports' text, zeros, small counts, and pointers and times that repeat |
| Heads | 81 | About 60 | 13.5 lines |
| Replies | 61 | 46 | Masks, and the digits of their headers |

Nearly all of it is whole 4-byte words of four kinds. So each word gets a tag and a payload of its own, with no search and no branch, and eight go at once.

## The options

The first five were counted on those entries, and only the chosen one was built. LZ4's and zstd's figures are [earlier ones](lines.md#compressing-the-flat-log), of 293 bytes.

| Words become | 6 ms epochs | 0.3 ms |
|---|--:|--:|
| Tags of 4 bits, and a table of 2,560 recent words | 161 | 187 |
| The same with 2,048, and a tag for the word before last | 161 | 186 |
| **Tags of 3 bits, and 512** | 164 | 182 |
| The same, with small numbers kept out of the table | 163 | 181 |
| 256, and a tag for the word before last | 171 | 185 |
| LZ4, for 0.8 µs | 165 | |
| zstd, for 1.2 µs | 124 | |

A coder of their own would make heads 50 and 72. They go through the words' coder instead, after a guess at each line, which is far less code.

To pack a request's words takes 0.14 µs, and to unpack them 0.15, on a core of AMD EPYC (family 26) beside compilers. Without AVX2 it is 1.2 and 0.9.
Unrolling the table's pass gave 0.16, and hashing in a pass of its own 0.21, which is within that machine's noise.
The primary unpacks its own words again, so that [replies quote](lines.md#quotes) only what a replica has.

The sixteen characters that take half a byte suit FIX and other decimal text. No other guest was measured. A stream that would save under an eighth is stored.

## Each change by itself, with twenty guests

32 vCPUs of AMD EPYC (family 25), Linux 6.18, about 1% stolen or less, witnesses on tmpfs. [Switches](../experiments/rack_switches/README.md) changed between the bursts of one run, and the tick still had its shorter aim.
Cells are medians of five bursts. A p99 is that of the worst 100 ms.

| | Bytes | Primary, µs | Witnesses | Standby | Median server's p99, ms | Worst server's (range) |
|---|--:|--:|--:|--:|--:|---|
| **Packed words** | 231 | 2.8 | 1.4 | 1.3 | 96 | 114 (113–186) |
| Words as they are | 386 | 2.9 | 2.2 | 1.2 | 124 | 172 (128–221) |
| zstd in their place | 164 | 5.2 | 1.3 | 1.7 | 137 | 233 (156–270) |
| Packed, with no boost by age | 231 | 2.8 | 1.6 | 1.2 | 103 | 137 (123–166) |
| Packed, and the tick does not double | 232 | 3.0 | 1.4 | 1.3 | 98 | 133 (111–174) |

So packing costs the primary nothing: it saves as much in checksums, encryption and sends. The ranges overlap, and the last two rows are within the noise. One workload was `unprotected` for 0.14% of this run.

| With the one disk | As they are | Packed |
|---|---|---|
| Steady: bytes a request; the disk's MB/s | 436; 479 | 263; 321 |
| Its worst p99, ms | 24, 25, 28 | 21, 22, 22 |
| Bursts with 11% stolen, and the older tick when packed: the disk's MB/s | 963 | 610 |
| Their median server's p99; the worst's | 196; 242 | 165; **287** |

That last figure is a loss, in all five bursts. It was not explained, and the stolen time makes it weak evidence. [Writes with no worker](one-disk.md#the-inline-write) gave 201 in that run.

**The customer** sends two fifths less over the shared link, and writes as much less to each disk, for no more CPU. Behind a round trip of 0.5 ms ccr still uses zstd. Whether packing would do there was not timed.

## What is left

- A surge's own disk queue still does not count as evidence for zstd. By the table above, zstd costs a burst more than its 67 bytes save.
- [One disk](merge-cost.md#why-a-rack-on-one-disk-collapsed) slowed to 400 MB/s after 13 GB. The one here took 21 GB of fresh writes, nearly all at 1,400 to 1,900 MB/s. So the long run's result depends on the machine.
- By arithmetic, merges and renewals add nothing to a run of 60 s now: a log reaches about 480 MB, and the first is due from 512 MiB. Before, it reached 800 MB.
- The guest still takes 4.9 µs of a burst's 21, and the client and the gateway 10.5. Those three nearly fill the 16 that [the cores have](corked-epochs.md#the-roofline).

## The settings of 0.6.0

| Effort | When | Does |
|---|---|---|
| None | The link has room | Logs lines, codes each reply against the one before, packs the words of both, and uses no zstd. A page in which over 768 bytes changed is dense, and goes whole |
| Light | Otherwise, as in a primary's first second | Compresses patches and replies, and dense pages if a chunk has at most four |
| Thorough | Entries wait for the link, or lately did | Compresses everything but noise, and tries two ways for whole pages |

The link has room while the guest uses under an eighth of its share, and the replicas keep up and can answer within about 2 ms.
On a machine whose cores are over 65% busy, the answers may be slower. A guest that makes over 6 MB/s may then use its whole share, as long as no entry waits.

Behind a round trip of 0.5 ms or more, the effort is always at least light. The guest still logs lines there, until the link is short.

After a shortage, compression stays on for a second. That doubles, up to a minute, whenever the shortage returns within 10 s.
If the witnesses stay 15 ms behind the standby for a second, the effort is at least light for the next minute. That spares guests that make over 30 MB/s.

A guest tracks pages even while the link has room:

- for the stores so far, when one takes a page fault;
- for the rest of an epoch that sweeps through a page, or writes over 8,000 lines;
- during `ccr verify`, with fixed epochs, or with an image of 256 GiB or more;
- if it was linked with ccr 0.4.0 or earlier.

While over half of its cores are busy, a standby applies entries in batches. It starts one when the entries that wait would take a millisecond, or the first is 40 ms old, or it takes over.
