# Releasing on two disks of three

A reply waits for both witnesses, so a slow disk sets its pace. One cure replaces that witness, which takes a fill and does nothing if the slowness wanders. The other is this: the standby keeps a log too, and the first two of the three disks release the reply.

**It is an experiment, and breaks a promise.** [`experiments/two_of_three`](../experiments/two_of_three/README.md) has the prototype. It uses the standby's real [stopgap log](stopgap-logs.md), sets no replica aside, and has met no failover.

## What it gains

Two guests at 10,000 requests a second on four cores, with 943205bf and modelled syncs of 0.5 ms. Each cell is one run of 5 s, as p50/p99 in ms.

| Disturbance | Both witnesses | Two of three |
|---|---|---|
| None | 2.2/5.6 | 2.4/5.2 |
| The far syncs take 5 ms | 11/16 | 2.5/8.6 |
| They take 20 ms | 44/65 | 2.1/4.7 |
| The far disk stops for 100 ms each second | 2.0/91 | 2.3/5.7 |
| The standby runs for 20 ms of 30 | 2.9/13 | 3.0/14 |

Those stalls stay on one host. **It has not been timed against replacement under stalls that wander.** `experiments/run wander` does that, but the only machine at hand lost half of its CPU to the hypervisor, and an undisturbed reply took 45 ms.
By design replacement does nothing for a stall that moves each second, so its figure should be the fourth row's 91, against 5.7.

## The standby's disk

The standby's host would log every entry of twenty workloads, all day. By arithmetic, from a witness's [192 bytes a request](the-bad-minute.md#the-roofline):

| | A witness's host, with two logs | The standby's, with twenty |
|---|--:|--:|
| Steady, MB/s | 10 | 96 |
| In a burst | 38 | 384 |
| In eight steady hours, TB | 0.3 | 2.8 |

The prototype's log took 249 bytes a request, with padding, at 3,000 requests a second.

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

Replacement ships first, since it changes no rule of recovery. Build this only with the third disk on a fourth host, and only if real disks are seen to stall in turn.
