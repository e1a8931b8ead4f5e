# Reading an address by the rhythm of releases

This goes on from [address.md](address.md). All runs are `bench/rack` with 256 MiB resident, on 32 vCPUs of AMD EPYC that ran nothing else. Each sitting had another machine, and up to a twentieth of the CPU was stolen, so compare only within a table.

A temporary build switched ways within one run, every 2 s and in random order. A steady cell is the median of two or three turns, and its p99 is the median 100 ms of the worst server. A burst's cell is the median of three to six bursts, and its p99 is the worst 100 ms, which is above the whole run's.
`attempts/rhythm-pauses.patch` applies to 1b761493, and `attempts/rhythm-priorities.patch` to 107b3287. Each adds `experiments/rhythm/plan`, which repeats its tables.

## The problem

A primary read its sockets at once. Twenty of them then made 430 to 600 epochs a second each, which neither the cores nor the one disk could take. Their p99 was 35 to 45 ms, against 24 through gateways. In a burst it was 311 to 471 against 100 to 291, and most runs failed their check of `protected`.

## When to read

Cells are the worst server's p99 in ms, with twenty guests. A *commit* is the usual time from an entry to its release.

| The next read comes | Steady | Steady, tmpfs | Burst | Burst, tmpfs |
|---|--:|--:|--:|--:|
| At once | 55 | 22 | 606 | 403 |
| **At the release** | 15, 18 | 24, 18 | 340, 340 | 279, 261 |
| Then, and at least 2, 4 or 6 ms after the last | 15, 17, 19 | 12, 14, 14 | | |
| The same with 8 or 16 ms | | | 365, 406 | 281, 239 |
| The same with two to four times the commit's queueing | 57, 26 | 20, 15 | 287 | 275 |
| At the release, or after half a commit | 20 | 20 | | |
| At the release, or after 8 ms | | | 532 | 303 |

The third row's gain on tmpfs is within that run's noise, which had the most stolen time.

With cores to spare, waiting for the release loses. Four guests had 3.9 ms reading at once, 3.2 at the release, and 2.6 with a limit. One guest on tmpfs had 0.52, 0.82 and 0.60.

**So `pacing::Rhythm` reads at the release, or after a gap.** The gap is the tick, or the usual hold less the least, if that is longer. Distance is in both holds, so far replicas still get several epochs at a time. In a second sitting:

| | At once | As shipped | Only at the release |
|---|--:|--:|--:|
| Twenty guests | | 19.5 | 18.6 |
| Twenty, tmpfs | | 8.6 | |
| Four, and the primaries' µs a request | 2.8; 93 | 2.8; 40 | |
| One, tmpfs | 0.67 | 0.68 | |

I expected a pause after each release to win, since it would empty the disk's queue for the same throughput. A pause that follows the queue feeds on itself, because a larger batch also takes longer. And it would slow clients that wait for each answer.

Reading before the replies are written lets the guest run meanwhile. It gave 24.2 against 19.5 ms, and 8.9 against 8.6 on tmpfs. The clients got a fifth more packets.

## A surge that nobody noticed

Surges were measured on links alone, and an address's input crosses none. So a primary with a machine to itself never saw one: it had no boost, no wider window, no patience with a replica that waited for a core, and no break in its housekeeping. In the rack it saw its neighbour's, by the entries for the witness on its host. Its own input now counts.

The boost also went by the age of the guest's queue, and an address's backlog stands in its sockets. Burst on tmpfs, in ms:

| | Median server | Worst server, in each burst |
|---|--:|---|
| Surges by links alone | 109 | 130, 205, 199, 236 |
| By its own input too | 103 | 164, 133, 274, 195 |
| And a boost by the time between reads | 94 | 114, 122, 174, 180 |
| Or ten steps for the guest and the primary | 90 | 166, 154, 150, 184 |
| **And for the replicas' loops** | 86 | 115, 193, 102, 133 |
| The same, and no thread moves itself | 74 | 203, 176, 108, 160 |
| Ten steps for all but the guest | 116 | 129, 227, 193, 156 |
| Through two gateways, in another run | 85 | 127, 112, 96, 99, 112 |

Part of a boost's gain comes from the load client, which gets cheaper when it is late. A primary with its own machine gains nothing. Boosting all the time changed no steady p99.

A third sitting tried more, each beside the fixed boost. Cells have the worst server's p99 in each burst.

| | tmpfs | Disk |
|---|---|---|
| No thread moves itself | 182, 165, 299, 221, 128, 150 | 369, 348, 389, 369, 827 |
| **They do** | 213, 174, 188, 195, 160, 126 | 223, 201, 215, 217, 252 |
| They do not, and a surge's reads are 8 ms apart | 203, 125, 252, 176, 223, 125 | |
| The same with 16 ms | 164, 328, 303, 188, 231, 145 | 365, 324, 381, 422, 844 |
| They do not, and the boost rises from 6 to 19 with the wait | 162, 223, 227, 205, 135, 117 | |

## The roofline

A burst may take 14.5 µs a request before it falls behind, and each further one adds 14 ms. These are µs a request in the half second around one, on tmpfs:

| | Client | Sockets and primary | Guest | Witnesses | Standby | In all |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 8.4 | 4.3 + 2.9 | 4.9 | 1.3 | 1.3 | 23.1 |
| Address | 8.1 to 9.0 | 8.5 to 9.2 | 5.1 | 1.9 | 1.6 | 25.7 |

The address has shorter epochs in the calm part of that time, which is some of the difference. **The client, the sockets and the guest alone take 17.6 µs, which is a backlog of 43 ms with free replication.** Half of the gateways' p99 would leave under 1 µs for the primary and three replicas, which take 5.5.

Five eighths of the primary's thread is the kernel's TCP, which on one machine includes the client's receiving. Its own largest parts are copies and packing, at 0.4 µs each. That thread needs about three quarters of a core in a burst, so the worst server is the one that shares its core the longest. Gateways spread the same work over three threads.

Clients sent 51 segments with data for 100 requests, and got 26. Holding ACKs was a suspect, wrongly: they resent 0.1, all as tail probes, and none timed out.

Steady, a request takes 48 µs, or 24 cores, where waits for a core begin. A round of 5.3 ms is 0.4 for the reads, 1.7 for the guest and the coding, 2.0 for the commit and 1.2 for the replies. A request waits for half a round and then takes one, so the median is 8. The p99 is near three rounds.

## Not built

| Idea | Why not |
|---|---|
| The primary's loop starts the home log's write | It saves two wake-ups beside the far witness's longer path, and adds a copy and a checksum to the thread that limits the burst. Not measured |
| io_uring for the sockets | `do_syscall_64` and `fdget` are 0.14 µs of a request. The client [gained nothing](edge.md#what-failed) from it. Not measured here |
| A shut window, so that senders join their requests | A window counts bytes. One that is sure to fit the backlog lets as many single requests through. [Shrinking it](fewer-packets.md) was tried later |
| The rhythm in place of the gateways' tick | Two gateways must meet in one epoch, and [it lost before](edge.md#what-failed). So `Metronome` stays |

## Mechanisms for a crowded machine

| Switched off | Burst on tmpfs: worst server's p99 in ms, with and without | Verdict |
|---|---|---|
| Threads that wait move themselves | By address 182, 143; with no boost 217, 160; with the new boost 124, 168. Through gateways 112, 111; with no boost 125, 126. Steady 19.5, 19.1 | Stays: see below |
| The boost by age | By address 182, 217. Through gateways 112, 125 | Stays, for gateways |
| Compression for a slow disk | It never fired in the steady runs with the rhythm | Stays. No disk here was slow enough to test it |
| Patience with late replicas | Not switched off. A standby, which gets none outside a surge, stepped aside once in each of three runs | Stays |

I deleted the moves on those figures, and had to put them back. All of those bursts were on tmpfs. With a disk, the moves take the p99 from 369 ms to 217, and the mean hold from 45 to 20.
My guess is that a log's thread and the kernel's workers, which have no boost, starve behind threads that have one. **The fixed boost itself was compared with the boost by age only on tmpfs.** Try that with a disk next, and a boost for the log's thread.

## Whole runs

One run each, in the third sitting, **while the moves were deleted**. What ships has not been timed in a whole run.

| `bench/rack --guests 20` | Worst server's p99, ms | Protected |
|---|--:|---|
| 6 s | 19.7 | 100% |
| `--burst`, 6 s | 332 | 99.60%, which fails: a standby stepped aside after 10 ms |
| `--burst`, 60 s and 1 GiB, with 4% of the CPU stolen | 565 | 99.91% |
| The same with `--gateways 2`, and little stolen | 369 | 100% |

With `--in-bursts --fault kill --tries 3`, the victims paused for 323 to 697 ms. The others' longest waits were 458 to 486, against 402 in the burst with no fault.

**The aims were 0.4 of the gateways' steady p99, half of a burst's and a quarter of a minute's. Steady it is 0.6 to 0.8, and a burst by address is still slower than one through gateways.**

## A replica that turns slow

`Rhythm` took that for a queue, and read less often. But with cores to spare a later read hastens nothing, and a request then waits for the gap as well as for the disk. So while the tick is at its shortest, a long hold now has eight reads.

These are p50/p99 in ms of the median slot, from one run each of [`experiments/run gap` and `crowd`](../experiments/two_of_three/README.md), on a quiet machine with 32 vCPUs. A slow sync is a sleep. That build read eight times in any hold.

| | Before | Eight reads | Appends a second for each guest |
|---|---|---|---|
| One guest, and the far syncs turn 5 ms | 9.7/15.2 | 8.6/11.3 | 360 to 1,183 |
| They turn 20 ms | 44/66 | 34/44 | |
| All syncs take 5 ms from the start | 10.2/12.5 | 9.9/11.4 | |
| All take 0.5 ms | 1.3/1.8 | 1.3/2.4 | |
| On tmpfs | 0.28/0.87 | 0.27/0.88 | |
| Four guests on the real disk | 1.8/3.1 | 1.8/3.4 | |
| Ten | 3.6/10.8 | 3.8/12.1 | 1,466 to 1,707 |
| Twenty | 9.6/19.2 | 10.2/22.8 | 322 to 313 |

Twenty have a long tick, and so should run the same code either way. That row shows the noise. Still, every row with a quick disk leans the same way, and ten made a sixth more appends.
**So what ships leaves holds of under 4 ms as they were,** and also a surge and its drain, which were not timed. It was not timed again with those two conditions.

The condition on the tick matters. On a machine that lost half of its CPU to the hypervisor, it kept the new gap off for over 99% of the time. Forced on there, behind syncs of 20 ms, the gap raised the median from 86 to 118 ms and from 97 to 482, in one run each.
