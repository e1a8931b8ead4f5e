# When a short link is not `protected`

This goes on from [full-link.md](full-link.md).

## The problem

The [black-box check](independent-check.md#the-check-on-5f3ae66) had once found a pause of 1.29 s after a primary froze at `protected`, with the standby's
link at 3 Mbit/s. I took it for rare, and blamed the standby's 600 ms of patience. Twenty seeds side by side showed that both guesses were wrong:

| Scenario, on version 0.3.0 | Runs that failed | Cause |
|---|---|---|
| The standby's link is short, and the primary is lost | 4 of 20 | One gateway's backlog came late, and waited behind all of the other's. Or a lost segment waited for TCP. |
| The primary's link is short, and the witness is lost | 5 of 20 | The link jammed again, which gave the lost witness 2 s more. Or the backlog filled it just after the drop. |

On such a link the state changed several times a second. It said `protected` between one queue and the next, with replies already seconds late.

## The options

| Option | Result |
|---|---|
| Report the standby's patience | Not built. Any stall of 65 ms earns it, so a busy machine would flap, and it is not the cause of most rows above. |
| Report a backlog that is older than 200 ms | Not built. It misses clients that wait for their replies, and blames the link for a guest that is short of CPU. |
| Report any link that holds the guest back | Not built. A dense guest that is throttled on a wide link must stay `protected`, and its failover is quick. |
| **Report a link that holds it back at under 4 MB/s** | 0 of 80 runs failed. At that rate a spare window of 192 KiB takes nearly a lease, so below it any burst is a jam. |

At first I exempted a small share of a wide link. Six guests on 100 Mbit/s then paused for 1.05 to 1.42 s in 6 of 18 failovers, since six new primaries
each open a window on that link. It is the share that counts. The replica judges that, because it knows when its credit binds.

Such a workload cannot be `protected` while the load lasts, and a drain waited for that. A drain is the way off the link, so it and a switchover now ask only that the replicas are in sync.

## What the repeats found besides

Each of these failed in a few runs of a hundred, and so had passed single runs of the check.

| Finding | Runs | Change |
|---|---|---|
| At 36 to 70 Mbit/s with a shallow queue, a frozen primary was replaced after 1.7 s. Its kernel resent a dropped entry, which came late and earned 2 s. | 2 of 14 | Lateness earns that only once the primary must have lost its lease, or from 300 ms. |
| An idle primary beside a busy one was failed over at 200 ms. The queue held only packets for the witness. | 4 of 96 | The witness tells the standby of the signs that its host sees. |
| A replica behind a queue was replaced, though it had recovered before its successor was filled. | 3 seen | That resync ends, at most once in 10 s. Late heartbeats from a replica's host also excuse it. |
| A witness that was lost on a link of 70 Mbit/s cost 2.5 s. The queue stood near the lease. | 1 of 44 | While echoes come late, no rate is enough for `protected`. |
| An idle workload failed over onto a link of 4 Mbit/s, and sending its program to the next standby stopped replies for 1.7 s. | 7 of 12 | Bulk transfers [ramp](../docs/architecture.md#a-failover). |
| Six standbys took over on 280 Mbit/s, and the last of them got 5 replies a second to the others' 130. | 5 of 27 | A new primary starts at half its share as a standby. |
| One short dip in a share of 5.5 MB/s made it `unprotected` for a second. | 9 of 24 | The replica counts arrears, as the primary does. |
| A slow link to the witness was often `protected`, because it answered just while writing the entry ahead of the heartbeat. | 8 of 24 | The answer before that one counts too. |
| On a link that drops packets, a share of 2 MB/s was `protected` again after one burst. | 3 of 12 | The state lasts until all arrears are made up, and 128 KiB in flight count as waiting. |
| A switchover on a link of 0.55 MB/s was given up while its last epochs still crossed, in the simulator. | 4 of 4 | Its 500 ms run from the last release, for 4 s at most. |
| A resync of over 10 s was ended again and again, in the simulator. | 7 to 16 resyncs in 120 s | The 10 s are judged by when it began. |

I put the starved standby down to losses in TCP's slow start, and started it at its whole share. That left 1 of 9 runs over a second, with a queue too deep to lose anything.
The trace showed 6.6 kB in each round trip. That fits TCP small queues: Linux lets a socket keep two buffers in a local queue, and makes them large only if the connection has seen a
short round trip. I did not confirm that in the kernel. At half the share the queue can empty, and none of 21 runs had a silence over 0.66 s.

For the program, a small send buffer would have capped fast resyncs too, and TCP's delay-based congestion controls are not on every machine.

## Gateways take turns

Requests ran in the order of arrival. At a hundredth of the need, input that was 50 ms late then waited 5 s, and the check's demand on each connection had been
relaxed for that. The backlog now stays outside the guest's ring while a link is short, and the demand is back.

| The primary takes turns | Runs with a silence of 5 s, in four scenarios |
|---|---|
| Never | 2 of 48 in the mildest; the others had needed the relaxed demand |
| While the link is short | 92 of 192. Whenever it briefly was not, each gateway's whole backlog went in, one after the other. |
| From then until the backlog is fed | 0 of 96 |

One later run of 12 had a silence of 5.18 s, and the least that the ring holds went from 8 reads to 4. Otherwise the ring holds two epochs' worth, so the feed doubles with each epoch once the link is back. With fixed epochs of 200 ms that took 1.7 s in the simulator, so those take no turns.

## What remains

A host that dies within a round trip of a queue's forming cannot be told from one that lives behind that queue. Patience wins there, because the shortage alone is
the likelier fault. The manual lists it among promise 6's assumptions.

[Takeovers](takeovers.md) goes on from here. It replaced the start at half a share.
