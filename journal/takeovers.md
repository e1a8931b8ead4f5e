# Who takes over, and what share each gets

This goes on from [slow-link.md](slow-link.md). The [black-box check](independent-check.md) had left three findings, and a million seeds added three. The result was also checked on [separate machines](separate-machines.md).

## The standby goes first

A witness restored after 1.5 s by its own clock. The standby can be later: it alone may have seen a queue, or it may find etcd again a moment after the witness, and both then wait 4 s.

| Option | Result |
|---|---|
| A longer fixed delay for the witness | Not built. It would be 5.5 s, added to every restore. |
| The restoring host asks the standby | Not built. It would have to dial through the very queue that made the standby wait. |
| **The witness asks, over the link that the standby keeps to it** | 0 of 6 runs failed, against 4 of 6. A dead standby answers nothing, so it costs nothing. No new message was needed. |

My first version gave that answer to every asker. A bridge also asks the standby, and then waited for ever on one that was out of memory: 13 of 20,000 seeds.

## A link that drops packets

Without `--uplink`, the receiver believed a queue only if it held 128 KiB. One of 5 ms on 100 Mbit/s never does, so the credit never bound, and TCP alone shared the link: 0.3 to 6 MB/s from one round to the next.
On 340 Mbit/s it was found at first, but from single rounds, which are 25% out. The estimate then stayed above the link until the queue passed for the length of the route.

Now 80 ms of delay with three losses set the estimate from the mean of that time. Losses alone do not, since a poor link has them at any rate. Of 12 runs without `--uplink`, 4 had failed; then 0 of 14.

## Starved after a takeover

Six standbys took over behind 100 Mbit/s, and the last got a fifth of the others' replies. Each row is 14 runs; a run counts if one guest got under a third of the mean.

| Change | Queue | Starved | Cause that remained |
|---|---|---|---|
| Start at half a share, however small | 5 to 100 ms | 4 | Sending the program to new standbys keeps 20 ms of queue, whatever the guests send. |
| The standby keeps its links to the witness open | mostly 5 ms | 1, with or without the slow start | Only on the 5 ms queue |
| And a write every 25 ms, to make Linux try a refused packet again | 5 ms | 2 | The packet was refused again. |
| And bulk transfers keep 4 ms of queue | 5 ms | 2 | The same |
| **Open links, and packets of 16 KiB while the window is small** | 5 ms | 0, with or without those writes | |

Both causes are one line of Linux. `tcp_tso_autosize` sizes a packet by the connection's shortest round trip. A connection that was dialed behind a queue gets two segments in each, and is allowed two in its own host's queue.
One that has seen an empty link gets 64 KiB. `ss` showed a packet of 58 kB waiting for 0.6 s, since a queue of 94 kB never had that much room while the others' small ones kept coming.

I had blamed the start rate for two rounds. Without the slow start the guests answer a quarter more, so it is gone. The 4 ms for bulk transfers gave another quarter on that link, but I did not
keep it: on a network with jitter it could hold back every resync.

## Three seeds in a million

Each change of timing draws other seeds. These had no service after several one-way cuts, and lost nothing.

| Seed | What happened | Change |
|---|---|---|
| 111471 | A witness that reached no other host deposed a primary that was filling a new standby, and restored on its own host. | It needs company, as a standby does. |
| 145220 | A deaf primary dropped its witness on the strength of a read from 600 ms before. | The read must begin after the failure is noticed. |
| 71807, 616276 | A new primary that no gateway reached ended the bridge, whose witness was on the only host that one did. | It keeps the bridge for up to 5 s, and gives way to it if a gateway reaches that witness. |

The million then passed.

## What a review found in those changes

A model that had not written them read them, and probed them in the simulator. The million seeds had shown none of this.

| Finding | Change |
|---|---|
| A replica that [kept stalling](scale.md) counted as failed. When the other then died, neither was dropped, and no reply came in 30 s. | It counts only while the other is well. |
| With the primary cut from etcd, such a replica caused a failover. | And only while etcd is in reach. |
| A primary whose gateways were merely down gave way to the bridge, and put off its resync. | Only the swap waits, and the lapsed witness must report a gateway. |
| A standby that was out of memory told the witness to wait, for 4 s. | It must be whole. |
| On a nearly empty link with 1% of packets reordered and 1 ms of wander, the credit fell to the demand. A spike then got 49 of 180 MB/s in its first second. | A loss counts only while that flow's entries come 8 ms late. |
| A second reading: of two replicas that stalled alike, the first to reach 400 ms was dropped. | The other must report no stall at all. |
| One stall and then a queue dropped a replica, since the answer that would clear it stood in the queue. | The 400 ms are counted between its answers. |
| A switchover was refused for 100 ms after one stall. | It waits for that too. |

The black-box check then saw a host that still stalled taken back as standby, and `protected` for up to 0.75 s. A copy now watches for its stalls before it is recorded too.
That made resyncs fail there, and so exposed an old hang: a host with two old copies discarded one, and then waited for ever for the other to go, though it had kept that one.

The next million had one failure, 611919. etcd was lost four times, and a bridge discarded itself on a late read just as `ccr recover` had named it again. Its witness held every entry by then. It now needs a second read.

## Turns between two queues

One run of the check had a gateway unheard for 5.7 s on 2 Mbit/s, as one had before. Its link was up throughout. The queue had just drained, so for a moment the link was neither late nor yet slow, and the other gateway's
whole backlog went into the guest's ring. A link now counts as short while it is jammed, which lasts 2 s more. In 27 runs each, on an overloaded machine, the worse gateway's share of the better's replies was under 0.6 twice before, and never under 0.8 after.
That sample is small, but a scenario in the simulator shows the mechanism.

## A host's memory

Two primary hosts had grown from 84 to 184 MiB in half an hour. It was no leak, but free memory in the arenas of the threads that merge and resync. Limiting each arena's free end, and trimming every 10 s, brought
56 to 72 MiB down to 10 to 19. That alone raised a dense guest's page faults from 38,000 to 449,000 a second, so a merge now reuses its buffers.

## Smaller findings, and what is not explained

| Finding | Outcome |
|---|---|
| A witness behind a deep queue was dropped in 2 of 300 simulator runs, when its last answer had come in the middle of a write. | Its pulse that says it is swamped now restarts the 500 ms for storing. Then 0 of 200. |
| My first test for a stalling witness failed in 2 of 10 seeds. I blamed unnoticed stalls. | The witness had been dropped after 620 ms, but a bridge still named it. The test was wrong; see [test-review.md](test-review.md). |
| Noise guests had a p99 of 63 and 72 ms in two of ten runs, and 21 to 24 in the rest. Version 0.3.1 had 21 to 24 in all ten. | Not traced. Both were the first run of a series. Five alternated runs on a quiet machine showed no difference. |
| With a bridge, and a new primary that no gateway reaches, one run paused for 5.2 s, against 1.3 s on 0.3.1. | Kept: without the wait, two seeds in a million had no service at all. It was not timed again after the resync stopped waiting too. |
| With 200 seeds in place of 10, three scenarios failed 10, 10 and 5 times, against 4, 4 and 3 on 0.3.1. | Left. Two never reach `protected` under a lasting lag of 40 ms, and one sees it flicker on a slow link. |
| On 10 Mbit/s with a queue of 1 s, the worst guest got 28 and 32% of the mean in the last two checks, and 59 to 66% before. | Not traced. |
