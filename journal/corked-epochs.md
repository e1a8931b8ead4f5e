# Corked epochs

This goes on from [the-burst-again.md](the-burst-again.md).

## The problem

A guest that [logs lines](lines.md) closes its epoch at 3,000 of them, which is 220 of the matcher's requests. In a burst that is 450 epochs a second, where the tick asks for 60 to 100.
Each one woke the primary, three replicas and two gateways, and took its own sends and syncs. By the CPU at ticks of 2 and 4 ms, a round of those costs about 0.5 ms.

| Option | Verdict |
|---|---|
| Longer epochs | Replies cannot quote lines of an earlier chunk. Not built. |
| The guest publishes, but does not wake the host | Acknowledgements wake it anyway, and each chunk that it then takes brings more of them. Not built. |
| The guest keeps the ring's end to itself for a while | If it died, the image would have epochs that the host could neither take nor undo. Not built. |
| **The guest marks the place in the ring from which the host is to wait** | Chosen. The host ignores the mark of a dead guest. |

The cork comes out when the epoch would have closed but for its size, after eight epochs, or when a callback publishes a chunk. So no reply waits longer than in one long epoch.

## What it gains

Three guests on four cores of AMD EPYC (family 26, Linux 7.3), beside compilers and tests, with witnesses on disk. A temporary build switched ways between the bursts of one run.
Cells are medians of four or five bursts, in each of two runs. CPU is µs a request.

| | Client | Gateway | Guest | Primary | Both witnesses | Standby | Worst p99 of 100 ms |
|---|---|---|---|---|---|---|---|
| Without | 4.5, 5.2 | 2.7, 3.2 | 3.4, 3.6 | 1.7, 1.9 | 2.2, 1.6 | 0.8, 0.9 | 124, 110 |
| Corked | 4.5, 5.6 | 2.4, 3.1 | 3.2, 3.7 | 1.3, 1.7 | 1.7, 1.2 | 0.7, 0.8 | 95, 99 |

So the hosts take 16 to 21% less. Single bursts ranged from 34 to 250 ms, so the p99s prove nothing.
A rack of separate machines gains little: with idle cores an epoch is due after 1 ms, which is about two chunks' work.

## The roofline

Twenty guests offer 2 million requests a second in a burst, so 32 cores have 16 µs for each. Whatever a request takes beyond that becomes a queue: 12.5 ms of p99 for each microsecond.
These are thousandths of four cores in a profile of corked bursts.

| Role | Share | Of which | Could go |
|---|--:|---|--:|
| Load client | 195 | 113 in `send` | Not ours |
| Guest | 181 | About 155 are the matcher's. 13 save lines, over half of that waiting for the line or its address, and 6 compare them | About 8 |
| Gateway | 110 | 84 in the kernel's TCP and epoll | About 10 |
| Primary | 80 | 21 in `send`, 8 cipher, 7 quotes, 7 copies | About 10 |
| Witnesses | 50 | 17 to write and sync | About 3 |
| Standby | 29 | 8 to apply | 8, by waiting |

The last column is an estimate, and comes to 6%. So no work on copies, checksums or allocations reaches 1.5 times the floor, and none was done.
The client sends each request by itself for as long as it has a core, so it also takes a part of every saving.

## What showed no gain

On the same four cores, each on top of the cork, and most on top of the first row. Only a large gain could have shown in a p99.

| Way | Result |
|---|---|
| Windows of 4 MiB, no zstd and no smaller epochs | The same CPU. 129 ms against 95. |
| In a surge on short cores, the whole granted window and a queue of 50 ms | The same CPU. 104 ms against 99. |
| Epochs of 1,000 lines, so that the log stays in the cache | To save and compare lines took 10% of the guest either way. |
| The standby applies after the surge | 0.9 µs against 0.6, with the drain. 124 ms against 129. |
| Guests take distinct cores in turn; with their copies | 103 and 112 ms against 100. Four cores say little about that. |
| No thread moves itself | 191 ms against 129, so the moves still pay. Steady, 8.3 against 9.4. |
| The search for a quote ends when it finds the same one twice | 1.40% of `ccr-guest-cost`'s samples against 1.55 |
| The gateway peeks and leaves one byte unread, so that its read sends no ACK | Those ACKs are 13% of a steady gateway's samples. But it took 9.9 µs against 10.1: the reply then does the ACK's work, and each read is two calls. |

Not built: a small receive window, so that a client's kernel joins its requests. The smallest is about 1 KiB, and a usual session takes 25 ms of a burst to fill that.

Two are worth a quiet machine. Guests alone at nice -5 gave 91 ms against 129, though that only takes cores from the load client. And steady, a fixed tick of 4 ms gave 9.4 ms against 10.8.
Both tries with twenty guests were void: one machine's hypervisor took 45% of its CPU, and the other was busy.

## Twenty guests

[The manual](../docs/performance.md) has the whole against 0.4.0, on a slow machine that lost 3 to 8% of its CPU. The cork was not timed by itself there.

| p99, as a part of 0.4.0's | Earlier, one pair on a quicker machine | With the cork |
|---|---|---|
| Steady | 0.99 (18.4 and 18.7 ms) | 0.72, 0.67, 0.57 |
| A burst | 0.62 (166 and 266 ms; the floor had 44) | 0.85, 0.61 |

So **the burst shows no gain**, and the steady gain may be the machine's. A third burst left one workload `unprotected` for 2.2% of its run. That was not traced.
