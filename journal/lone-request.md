# A request's time where cores are spare

This goes on from [polling.md](polling.md) and [the-burst-again.md](the-burst-again.md). With a second witness, four and ten guests had a worse p99 than 0.4.0, and one guest on tmpfs was no better.
The guess was that an append costs the disk too many requests, and that the lone guest loses its time in hand-offs.

All figures are from 32 vCPUs of AMD EPYC (family 25) under Linux 6.18, which ran nothing else. The disk is virtio, with one queue, a write-back cache, no FUA, and ext4 without a journal.

## The disk alone

`experiments/disk_roofline`: each log appends and syncs back to back. Cells are p50 / p99 in µs, from one run.

| Logs x KiB | No sync | No write of the inode | Into written space | Into fresh space |
|---|---|---|---|---|
| 1 x 4 | 72 / 106 | 121 / 208 | 106 / 255 | 236 / 324 |
| 1 x 64 | 77 / 114 | 134 / 180 | 133 / 196 | 205 / 307 |
| 2 x 4, as for one guest | 77 / 124 | 145 / 225 | 169 / 298 | 229 / 336 |
| 8 x 12, as for four | 154 / 249 | 334 / 467 | 366 / 612 | 576 / 835 |
| 20 x 24, as for ten | 282 / 471 | 681 / 955 | 697 / 1,083 | 1,171 / 1,891 |

Requests count, and bytes hardly do. An entry also waits for the batch before its own, so it takes one and a half of these times on average, and two at worst.

| Idea | Why it was not built |
|---|---|
| FUA | This disk has none. On one that has, the log's direct `RWF_DSYNC` writes into written space can use it already. |
| No write of the inode | It gains a quarter of the p99 at most. The way that was timed syncs another file, which no document promises to be enough. |
| One log for a host's witnesses | A host has two, and Linux already joins flushes that wait together. It would be a new stored format, to halve the logs of a benchmark whose hosts share a disk. |

## Hop by hop

A temporary build stamped each batch of input at each stage. Cells are in µs: the median, and then the mean among the batches around the p99.

| Stage | One guest, tmpfs | Four | Ten | `ccr-kv`, one client |
|---|---|---|---|---|
| The gateway reads, and the primary has it | 37 / 107 | 36 / 55 | 158 / 311 | 16 / 18 |
| The guest runs, and the entry is made | 34 / 95 | 129 / 238 | 372 / 971 | 20 / 26 |
| To the far witness | 19 / 45 | 42 / 69 | 134 / 299 | 66 / 113 |
| Or to the home witness | 25 / 58 | 38 / 53 | 164 / 242 | 93 / 169 |
| The home witness's disk | 7 / 10 | **881 / 1,873** | **2,245 / 4,799** | 323 / 546 |
| The last acknowledgement, and the release | 30 / 68 | 31 / 39 | 75 / 174 | 19 / 35 |
| To the gateway | 14 / 30 | 27 / 44 | 110 / 229 | 14 / 18 |
| It writes to its clients | 24 / 52 | 67 / 146 | 233 / 572 | 25 / 36 |
| In all, without the client | 184 / 423 | 1,385 / 2,922 | 3,994 / 8,129 | 544 / 927 |

One guest has no large stage. Four hops of 14 µs, the guest's 20, the disk's 7 and the client's socket make a floor of about 110. The rest is spread over the stages in which the primary or a gateway must first finish other work.

With four guests, the disk alone would give that stage a median of 550 µs, and with ten 1,050. So even a perfect log leaves a p99 near 1.5 ms for four, and over 4 ms for ten, whose other stages take 3 ms.

## Each switch by itself

The same build switched ways within a run, three times each for 0.5 to 1 s. A figure is the worst server's median p99 over slices of 100 ms, in ms. Differences under a quarter are noise.

| Switch | One, tmpfs | Four | Ten |
|---|---|---|---|
| None | 0.38 | 3.0 | |
| A gateway sends before its poller's other loops have their turns. With four and ten, all rows below have this too. | 0.44 | 2.8 | 9.9 |
| Epochs hardly spaced | 0.35 | 3.0 | |
| One epoch in flight; two | 0.35; 0.37 | | |
| Spacing that follows the usual hold: a quarter and 0.4 of it for four, a third and 0.6 for ten | | 2.5; 2.9 | 10.4; 8.8 |
| A witness writes before its node's turn, and answers in it; links flushed in reverse | 0.49; 0.51 | 3.1 for both | |
| The primary encodes before it releases | 0.53 | | |
| Pollers never yield | 0.38 | | |
| Witnesses do not poll; nobody does | | 3.3; 2.8 | ; 11.6 |
| No polling, and ticks of 0.5, 1 and 2 ms. With ten, the rows below have the second. | | | 11.5, 8.6, 9.3 |
| The write is made by the log's thread; by io_uring inline; by the loop | | 2.6; 2.9; 3.1 | ; 9.5; 14.8 |
| Always compress | | 2.8 | 10.7 |
| No zeroing, in slots of 3 s | | **3.9, against 2.5** | |

Only zeroing clearly gains, and that was there already. Spacing by the usual hold saved ten guests three of twenty cores. The switches were a few lines each, and were not kept.

## The top rate

One matcher takes 371,000 requests a second with witnesses on tmpfs, and 337,000 with no replication, one run each. Its one core is full in both, so the bound is the matcher's own 2.7 µs a request. Aeron's 1.1 million are of a lighter job.

## Against Valkey

`bench/kv --rounds 400`, in requests a second, medians of three:

| | Valkey | `ccr-kv` | With no replication |
|---|---|---|---|
| SET, one client | 1,187 | 1,270 | 25,000 |
| SET, fifty | 16,474 | 44,543 | 58,480 |
| GET, one client | 26,667 | 2,326 | 30,769 |
| GET, fifty | 65,789 | 48,662 | 70,671 |

With fifty, three times Valkey's rate would be 85% of what the same client gets with no replication.

A later build tried six switches for that, each on a cluster of its own, in turn. These are the second of two rounds of 2,000 requests a client. The first lost too much CPU to the machine's host to count.

| Switch | SETs from fifty | From one |
|---|---|---|
| Valkey | 15,800 | 1,104 |
| None | 40,600 | 1,277 |
| Replicas poll while entries are under 3 ms apart | 37,000 | 1,305 |
| io_uring's write starts inline | 41,600 | 1,534 |
| The loop writes | 37,000 | 1,473 |
| Epochs hardly spaced | 41,200 | 1,215 |
| Segments zeroed at once | 44,000 | 1,314 |
| Replicas poll, and the write starts inline | 45,100 | 1,608 |
| Replicas poll, and the loop writes | 37,600 | 1,475 |
| Replicas poll, `SQPOLL`, and zeroed at once | 34,500 | 1,401 |

None reaches three times Valkey, and one run cannot show a gain of a tenth, so none was kept. The inline write would also let a frozen file system stop the loop.
The rate followed the disk's flushes in every variant, at seven to eight SETs for each. The client alone needs 15 µs a request, so it is busy for 750 µs of the 1,050 that three times would allow for a round.

## What to try next

The first gained 5% at best, so it is not the cause. With zeros for batches of up to 40 KiB, in steps of 256 KiB, four guests had a p99 of 2.91 ms against 2.98, and ten 8.0 and 8.8 against 8.4 and 9.3.
With ten, half of the median passed before the gateway read, so [the tick](burst-priority.md#the-steady-tick) was shortened. The second gained nothing clear, above.

1. **Zeroing for larger batches.** Ten guests' batches come to 16 KiB or more, by their rate and the disk's time, and a log is [no longer zeroed](merge-cost.md#zeroing) above that. 0.4.0's were.
   Fresh space costs the disk 1.7 times as much, so this may be much of the loss against 0.4.0. Larger steps of zeros would also make fewer requests.
2. **Replicas that poll for a lone client.** They poll only while entries come under 0.6 ms apart, and one client's SETs take about 0.7. So each SET wakes them, which the trace puts at 50 to 80 µs on the way in alone.
3. **Replies that go ahead to the gateway,** which then hears the replicas itself. That would remove a hop and the primary's second turn, about a fifth of one guest's time. It changes the rule for releasing.
