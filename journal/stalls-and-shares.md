# A stall is no narrow link

## The problem

On [noisy separate machines](where-the-time-goes.md#on-separate-machines), one burst in twelve held all twenty servers for 0.9 s, and workloads were `protected` for 96% of the time.

That run's samples show the cause. The standby's machine lost 3.9 of its 8 cores for a second, and bare round trips took 40 to 70 ms for about 150 ms, just before the burst. Every workload then sent the standby 2 to 3 MB/s for a second, though round trips were back at 10 ms.
The hosts logged "the link to standby is full", which they say only of a granted rate. So the receiver had taken the bad moment's rate for the link's, and [its search for a faster link](link-sharing.md#finding-the-real-rate) needs 0.5 to 0.9 s.

## The estimate

The model link of `tests/pacing` shows the same: twenty senders of 4.5 MB/s on 2.1 Gbit/s, a round trip of 2 ms with 2 of jitter, and bursts of 12 MB/s each. Cells have the worst backlog at a sender, in ms of its burst: the median seed of 30 or 40, and the worst.

| Before or in the burst | As it was | Now | No rates, only windows |
|---|---|---|---|
| The link has a sixth of its rate for 20 to 200 ms | 457, 473 | 37, 50 | 74, 81 |
| It stutters for that long | 367, 478 | 4, 10 | 4, 4 |
| Its rate changes every 100 ms, for 2 s | 475, 820 | 7, 137 | 4, 112 |
| It stops a third of the time, for up to 20 ms | 48, 210 | 28, 91 | 19, 34 |
| One stop of 20 to 200 ms in the burst | 113, 218 | 112, 184 | 143, 184 |

My first guess was that one clean stop does it. It does not: the backlog then arrives in a rush, which shows the true rate. It takes a spell in which the path really is slow.
No filter can tell that from a link that has shrunk, until it ends. So a queue now slows the senders only while it lasts. They are then let go, by a factor of four in each round. The rate is kept only if it is near the last one that was kept, or the queue comes straight back at it twice, or took 300 ms to drain.

| Tried on the way | Result |
|---|---|
| Let go at one stroke | A full link behind jitter had a queue of up to 17.4 ms, against 13.7. In steps it has 13.6. |
| No proof by a long drain | On 20 Mbit/s the rates never looked alike, and a sender heard nothing for up to 238 ms, against 107. |
| A queue's rate may only fall | The changing link's worst backlog was 239. |
| Rates within a quarter count as alike, not a fifth | It was 431. |

A link that really shrinks now fills three times before its rate is kept. Its use and its queue afterwards are as before. On 100 Mbit/s with twenty dense senders, the worst of 24 seeds has a silence of 278 ms, where it had 225.

## The sender

A stop that outlasts the lease also passed for a jam at the primary. That sent nothing for another 100 ms, so that its neighbours could renew their leases, and was `unprotected` for 2 s.

- The pause now follows only a jam of over 250 ms, or one that came before the window had grown back to 256 KiB. On a narrow link that is every one but the first.
- A single jam is over once 256 KiB has crossed without delay. A second within 2 s is remembered in full, since the patience that it buys spares a noisy machine's primary a failover.

## A standby that is late, but whose host answers

A bystander's standby sometimes stepped aside for 8 ms, while its host took another workload over on a crowded machine. That spared clients nothing, since the two swaps took longer than the rest of the delay, and it failed the check of 99.9% `protected`.

| Option | Why not |
|---|---|
| 40 ms for every standby | A frozen or cut-off host must cost under 25 ms. |
| Count a brief spell as `protected` | Replies were released that the standby lacked. |
| An excuse whenever the primary is short of cores | That guesses at one machine's state from another's, and [slows a real freeze](contention.md#the-rule). |
| **Ask its host** | Chosen. A host already answers [knocks](knocks.md) on a thread of its own, also in 0.5.0. |

Half way to the threshold the primary knocks. If the host answers, it has neither died nor frozen, and the standby gets the 100 ms of any replica that waits for a core.

## The standby's host dies in a burst

A trace of each primary's wait, with seven matchers on twelve cores, found three causes:

| Cause | Cost | Change |
|---|---|---|
| In a surge on short cores every standby had the excuse of waiting for one | 100 ms | Only one whose host answers the knock has. The others have 25 ms. |
| All that it lacked was allowed time to cross at 4 MB/s | 15 to 50 ms | Only the first entry is, since a standby answers on receipt. |
| Any tick of the primary's that came 2.5 ms late began the wait anew, with a larger allowance | 230 ms, for one of seven | A stall puts it off by twice its length, and ends only a wait that it explains. |

A kill is no different. The kernel took 40 to 290 ms to tear that process down before it closed the sockets, so until then it looks frozen. I had blamed the stopgap logs and the fills, but a standby's loss starts no log, and the fills begin after the pause.

Cells have the median and the worst server's longest wait in that burst, in ms, and in brackets the same of a burst without a fault. The machine was shared, and busier for the first column. The changes were not timed one by one.

| `bench/rack --guests 7 --burst --resident 256MiB --witness-dir tmpfs` | Before | After, two runs |
|---|---|---|
| The standby's host is stopped | 204, 451 (43, 64) | 77, 103 (22, 28); 63, 67 (23, 26) |
| It is killed | 257, 351 (55, 73) | 63, 118 (23, 41); 96, 133 (21, 30) |

On separate machines the wait is at least 40 ms, and a threshold that has learnt their noise is up to 200. For a second after any late echo, a silent replica still has 500 ms.

## Fills

On 25 Gbit/s the fills that followed cost nothing. On 700 Mbit/s, which a burst of those seven fills, they did once the first new standbys were in sync beside them.

- **The new estimate had broken them.** A resync's blocks are large, and it sleeps off their cost, so its queue never came straight back, and no rate was kept. On a model link of unknown rate the queue's p99 rose from 6 ms to 39, and its use fell from 97% to 64%. No reply waits for a resync, so resyncs now have an estimate of their own that believes every queue: 9 ms, and 97%.
- **Their fifth of the link came out of each burst.** For a burst's first half second they now keep a twentieth. The model's backlog fell from 58 ms to 14.

With both, the worst wait during the fills fell from 364 ms to 253 with `--uplink`, and from 580 to 249 without, in one run each. A burst with no fill had 70 to 150. So fills still hurt on a link that has no room for a burst.

## Not done

- A far witness whose disk stays slow is waited for. One on a machine with a third of its time stolen answered in 40 ms at the median and 200 at the p99. Only stalls of its thread count towards a move.
- Why the standby's answer came 1.5 ms after a far witness's was not measured. By the code it acknowledges before it applies, and no credit bound at that rate, which leaves the tunnel that twenty streams share.
- Dense guests were not worked on. In one run of `bench/link --scale 0.2 --seconds 4` on twelve cores, `noise` used 95.7% of the link. In `neighbours` it used 95%, and the matchers' p99 rose from 0.8 ms to 6.5, which misses twice and was not traced.
