# Releasing on two disks of three

A reply waits for both witnesses, so a slow disk sets its pace. One cure replaces that witness, which takes a fill and does nothing if the slowness wanders. The other is this: the standby keeps a log too, and the first two of the three disks release the reply.

**It is an experiment, and breaks a promise.** [`experiments/two_of_three`](../experiments/two_of_three/README.md) has the prototype. It uses the standby's real [stopgap log](stopgap-logs.md), sets no replica aside, and has met no failover.

## What it gains

`experiments/run wander` has two guests at 10,000 requests a second, three hosts that only witness, and modelled syncs of 0.5 ms. Each cell is one run of 20 s, or of 8 with no disturbance, on a quiet machine with 32 vCPUs.
It has the p99 of the median second and of the whole run, in ms, over both guests. Replacement was an early build of that change.

| Disturbance | Both witnesses | Replacement | Two of three |
|---|---|---|---|
| None | 2.0, 2.2 | 3.0, 2.8 | 1.8, 1.7 |
| One far disk's syncs take 20 ms | 63, 63 | 2.8, 58 | 2.3, 2.3 |
| The same, on another of four hosts every 5 s | 63, 63 | 63, 65 | 2.2, 2.2 |
| A stall of 100 ms, on another each second | 22, 42 | 26, 46 | 1.8, 1.9 |

**Replacement cures a disk that stays slow, and nothing that wanders. Two of three hides all of it.** It was also `protected` throughout, where the others were for 97.5% of the last row's run, but only because it sets nobody aside.
It does nothing for a slow standby: in an earlier run, one that was stopped for 10 ms of each 30 gave a p99 of 13 to 14 ms either way.

## The standby's disk

The standby's host would log every entry of twenty workloads, all day. By arithmetic, from a witness's [192 bytes a request](the-bad-minute.md#the-roofline):

| | A witness's host, with two logs | The standby's, with twenty |
|---|--:|--:|
| Steady, MB/s | 10 | 96 |
| In a burst | 38 | 384 |
| In eight steady hours, TB | 0.3 | 2.8 |

`experiments/run standby` agrees: twenty steady guests made it write 98 MB/s, in 2,800 synced writes a second. On the one disk that all hosts share here, two runs had p50/p99 of 12/25 and 13/28 ms, against 15/33 and 9/19 without. That is within their noise. No burst was run.

So the third disk is the busiest by ten times, and a burst is when it would be least able to stand in. The prototype also never frees that log.

## What the proof would have to become

[The argument](../docs/architecture.md#why-no-reply-is-lost) rests on its second step: every in-sync copy has every reply. That would hold only for the standby's memory. Of the disks, H is the home witness, F the far one and S the standby's log.
Each holds a prefix, so **the later of H and F still has every reply.** But nobody can tell which is the later without asking both.

### What no proof can save

The manual promises that the loss of the primary's and the standby's hosts together needs no operator, and loses nothing. H and S are on just those two hosts. A reply that they released while F stalled is then on no living machine.
F cannot even tell whether there was one, unless each such reply first waits for a note, which is a quorum of further syncs.

| Way out | Price |
|---|---|
| Give that promise up | Two hosts' loss stops the workload, or loses replies |
| Always wait for F, and for the first of H and S | It hides only the home disk's stalls |
| Put the third disk on a fourth host | Half as much again on each primary's link, and at least four hosts. It spares the standby's disk |

Only the last keeps both the promise and the gain. The rest of this page holds for it too.

### The rules that change

| Rule | Today | It would need |
|---|---|---|
| R2, W6 | All in-sync replicas | The standby's memory, and two of three named disks that are apart. An unsettled swap needs two of each record's three |
| R4, L5 | Any in-sync witness may take over, or name a successor | Only the standby may by itself. A witness must first fence and read two of the three |
| W5 | A restore reads one witness that has not restarted, or both | It reads two that have not restarted, or all three. With H ahead and then rolled back, only S shows that F is short |
| The log | It proves nothing, so it has no boot, term or fence, and no record names it | It is a voter, and needs all four, with W1 and a format of its own |
| R11 | A log goes once two witnesses hold all of it | It is freed from its front, up to where both witnesses are. It outlives its standby's eviction, move and promotion until then |
| R5, L3 | No in-sync witness lacks a released entry | One may. So the primary and the standby keep entries until both have them, within a bound at which it lags as today. Its release mark must stop at its own end |
| W2, W3 | A floor or note is what the whole set holds, and covers all that was released | Those two differ. A floor must be what two disks hold, and a swap that drops a disk must first bring the other two up to it |
| R6 | A lease from every awaited replica | The same, which hides only stalls of a host under 60 ms. Or from every set that could take over, and each must outwait it |
| R9 | `protected` means that any one host may die | That needs a bound on how far the third disk is behind, since the next replies wait for it to catch up |

The simulator's observer would have to check each release against the disks, and not against the record. It needs seeds in which the leading witness is rolled back or lost while the other is behind, at each step of a swap and of a takeover. Nobody else has read this sketch.

## Verdict

It is by far the quicker under stalls that wander, and must not ship with the third disk on the standby's host. Replacement changes no rule of recovery, so it goes first. If real disks are seen to stall in turn, build this with the third disk on a fourth host.
