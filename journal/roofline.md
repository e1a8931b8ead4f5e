# What limits the reply path

The machine and the method are those of [polling.md](polling.md). [docs/performance.md](../docs/performance.md) has the results.

## The bounds

| Setting | Bound | Why |
|---|---|---|
| Four guests, quick disk | 0.5 ms | The skeleton's row H: six TCP hops of about 25 µs, and queueing behind 6 µs requests. Reached in the better runs. |
| Four guests, this disk | 1.2 ms | Row D. One virtual disk serves four logs in turn, and an entry waits for the write before its own. ccr also zeroes segments, notes progress and scrubs on it. |
| Ten and twenty guests | The cores | Client and gateway take about 27 µs a request, mostly in TCP. That is 14 of the 27 cores that this scheduler will use, at twenty guests. |
| Twenty in a burst | 26 ms | The same matchers with no replication, one run. |
| Separate machines | Two round trips | See [separate-machines.md](separate-machines.md). |

## The burst

400,000 requests come in 200 ms, and about 29 cores run. So the budget is 14.5 µs a request, and each microsecond over it adds 14 ms to the backlog. A profile of the burst and its drain:

| | µs a request |
|---|---|
| Load client | 7.8 |
| Guest | 6.0 |
| Gateway | 4.6 |
| Primary | 3.3 |
| Witness | 2.1 |
| Standby | 1.8 |

That is 25.6 µs, which predicts 155 ms. The median server had 140 to 180, and the worst 1.5 times that. A trace of the worst showed its guest runnable throughout, with its ring full, and on a core for a quarter of the time.
No window was shut for long. A fifth of 0.3.2's p99 would need about 10 µs less, on a machine where the client alone takes over half of the budget.

Each row below is one change by itself, switched between bursts of one run. Cells have the median server's p99 for each burst, in ms.

| Change | With | Without |
|---|---|---|
| Windows count only bytes that the replica's kernel has not acknowledged | 153, 141, 180, 155 | 154, 157, 164, 133 |
| No windows at all | 153, 162, 183, 164 | the same |
| No windows, and never zstd | 206, 151, 154, 164 | the same |
| A tick of 20 ms | 157, 186, 140 | 148, 140, 173 |
| With that tick: epochs of 512 pages, which fit the cache | 156, 190, 150 | 157, 186, 140 |
| With that tick: the standby applies after the burst | 133, 188, 146 | the same |
| With that tick: guest and primary at nice -10 | 235, 164, 197 | the same |
| Priority that rises with the age of the guest's backlog | 216, 280, 199, 237 | 229, 241, 207, 331 |
| No turns for connections | 224, 168, 163, 226 | 185, 207, 228, 154 |

None is clear of the noise, so none ships. They were switches of a few lines each, and were not kept. With witnesses on tmpfs the median server had 121 to 142 ms, so the shared disk has a part too.

The first row was the best guess. Status said that the standby "takes epochs too slowly", and holds reached 200 ms. Both were effects of threads waiting for cores.

What did move the burst was CPU: [huge pages and the checkpointer](huge-pages.md), and [stored entries](bytes.md). Above all, [instrumented stores](instrumented-stores.md) let ordinary code have these figures at all. With page faults, 0.3.2 has 1.4 to 3 s.

## The tick with twenty guests

A fixed tick of 3 to 5 ms gave a p99 of 13 ms, where the adaptive one stood near 10 ms and gave 20. An hour later, on a slower machine, 4 ms gave 37 against 35, and aims of 18%, 26% and 35% gave 34 to 36. With ten guests those aims gave 6.7 to 7.3
against 5.7. So the aim stays. Choosing the tick by the latency that it yields is untried.

## The client was a bottleneck too

Four guests had 10 to 60 ms in a burst while their rings were empty. The connections' turns were suspected, wrongly. The spinning client read eight sockets a turn, and fell behind on its answers.
It now takes all when it is behind. It also no longer spins for ten servers, where that took five cores from them. Both versions are measured with that client.

## What to try next

1. AES-GCM. About 4.8 KB pass through TLS for each request, at 2.1 GB/s in Debian 12's OpenSSL. OpenSSL 3.5 saved 1.1 µs.
2. One link between two hosts for all their workloads. On separate machines the standby pays for each packet.
3. Replies reach each replica twice: in the entry, and in the matcher's history.
4. The guest's own misses: about 5 µs against a bound near 2.
