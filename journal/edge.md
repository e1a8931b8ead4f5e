# The load client and the gateway in a burst

This goes on from [roofline.md](roofline.md) and [load-client.md](load-client.md). All runs are on 32 vCPUs of AMD EPYC (family 26) under Linux 6.18, with twenty guests unless they say otherwise.
Cells are µs of CPU for each request. The rack's burst figures cover 0.52 s, from just before the burst until it has drained.

## The bound

Client and gateway take half of a burst's CPU. `experiments/bare_edge` makes the same traffic with no FIX, no checks and no links, so it shows what the kernel alone takes.

| | Steady: client | Gateway | Burst: client | Gateway |
|---|---|---|---|---|
| The skeleton, with a tick of 16 ms | 14.4 to 14.7 | 5.8 to 6.0 | 6.1 to 6.5 | 2.6 |
| The rack, before | 16 to 19 | 9.4 to 11 | 7.1 to 8.7 | 4.2 to 4.5 |
| Of which in user space | 3.5 | 1.9 | 1.7 to 2.0 | 0.9 |

The skeleton bursts throughout and has cores to spare, and the steady rack's tick was 10 to 16 ms. So the rows compare only roughly.

In a burst the client makes about 0.55 sends for each request, and the gateway 0.18 reads and 0.15 sends: one of each for a socket and a tick. There are 0.12 pure ACKs. A gateway's thread wakes 200 times a second, and is no bottleneck.

A send costs 7 to 14 µs, and no function has more than a sixth of that. Even `fdget` takes 0.2 to 0.5 µs. The machine has no hardware counters, but that looks like cache misses all along the path.
Sleeping doubles it: the skeleton's steady client takes 6.8 to 8.3 µs if it spins, not counting the spinning, and 13 to 14 if it sleeps on a core of its own. So a vCPU that halts seems to lose its caches.
With ten guests the tick is short, and the gateway takes 21 µs, 16 of them in the kernel. That profile is as flat. What is left is the number of packets, and the open loop fixes the client's.

## What each change gains

| Change | Before | After | How it was measured |
|---|---|---|---|
| The client fetches sessions, requests and orders ahead, and keeps a heap on huge pages: its user space in a burst | 2.05 | 1.62 | One profile, with each client serving half of the rack |
| The same, steady | 3.66 | 2.89 | The same |
| The gateway joins replies by `memcpy` | 0.15 | 0.01 and the copy | Two profiles. GCC 12's `std::ranges::copy` went byte by byte |
| The gateway reads seldom, and just after replies, while far behind | 4.37 | 4.00 | Medians of five or six bursts each, switched within one run |

The client's gain in the rack. Each cell is the median of three bursts, alternating within one run, with the old client and then the new.

| | Client, steady | Client, burst | p99 of its send lag, ms | Median server's p99, ms | Worst server's |
|---|---|---|---|---|---|
| 0.4.0 | 19.0, 18.2 | 8.7, 8.0 | 39, 32 | 153, 146 | 238, 238 |
| 0.3.2 | 17.6, 17.1 | 7.4, 7.6 | 41, 32 | 197, 207 | 401, 332 |

The p99s are within the noise. A client that is behind sends several requests at once, so one that gets cheaper spends the saving on more packets. It does the same with what the gateway saves.

## Reading while behind

Linux answers a read with a pure ACK once more than a segment has come since the last one. A reply that was written just before carries that ACK, and brings the socket into the cache. In the skeleton this takes the gateway from 2.6 to 2.1 µs.
Holding replies for the tick would add to every wait. Moving the read costs nothing while input only joins a queue, so `pacing::Reading` does that.

| A read comes with replies after | Or else at a tick after | Gateway | Reads | Pure ACKs | Median server's p99, ms | Worst server's, in each burst |
|---|---|---|---|---|---|---|
| Never | Each tick | 4.37 | 0.20 | 0.13 | 148 | 373, 246, 252, 231, 213, 211 |
| A quarter of the oldest wait, up to 12 ms | Half, up to 40 | 4.05 | 0.17 | 0.11 | 150 | 233, 205, 180, 248, 205 |
| **A third, up to 20** | **Three quarters, up to 40** | 4.00 | 0.16 | 0.11 | 132 | 238, 215, 238, 217, 207 |
| Half, up to 32 | Three quarters, up to 64 | 3.90 | 0.15 | 0.10 | 142 | 182, 209, 291, 252, 244 |

On a slower machine, with longer queues, a like rule took 4.3 to 3.7. The last three rows also wait four ticks before they call traffic thin. One empty tick used to end the ticks, 5 to 20 times a second in a burst. The two were not measured apart.
What ships also waits until the oldest input is 20 ms old, so that a steady rack is left alone. With it the gateway took 4.06, in the runs of the table above.

## What failed

| Way | Result |
|---|---|
| Busy sockets leave epoll, and each tick asks them in one `poll` | The profile promised 0.4 µs. The skeleton's gateway took 2.54 to 2.57 against 2.6, and its client 5.9 to 6.2 against 6.1 to 6.5. The rack showed nothing. |
| The client sends a round by one io_uring call, with fixed files | 6.10 against 6.11, in a variant of the skeleton that needed liburing and was not kept. System calls' entry is under 1%. Multishot receives were not tried: reads are 0.3 µs. |
| Reno; fixed buffers; a descriptor table for each thread | Each within 7% of plain, either way |
| A client and its gateways' threads on one core | A fifth less in the skeleton. In the rack, 15.2 and 9.3 against 16.5 and 10.2 when steady, and nothing in a burst. |
| The client adds requests that fall due while it writes a round | Nothing clear of the noise |
| Every release starts the next read, when steady too | The tick doubled, and the p99 went from 10 to 20 ms, in one run |
| Two servers for each of the client's threads | 15% less of its CPU when steady, and the same p99. In a burst its median lag was 1.4 to 2.5 ms, against 1.0 to 1.5. |
| Eight spinning threads for twenty servers, or four for ten | 8% and 20% less CPU. The median server's p99 was 15.3 against 14.9 ms, and 6.6 against 6.4. |

Fewer threads still, or a lower priority, would make the client late by design, and so batch its requests. Three threads for ten servers took 4.6 µs, at a median lag of 10 ms in place of 1 to 2. That is another load, so it is not the default.

## `ccr-kv` with 50 clients

It made 34,000 to 43,000 SETs a second, against Redis's 13,000 to 18,000. The gateway makes one read and one send for each, and the client is under half busy. A round of 1.1 ms has 2.3 releases:
the clients go round in two groups, and each seems to wait for the other's write to the witness's disk, and then for its own. Nothing here changes that.
