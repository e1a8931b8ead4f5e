# Slow or dead: a simulator with a link, and one rule

## The problem

Sixteen signs tell a full link from a dead host. The simulator could not judge a change to them: its queue was a switch that stopped TCP,
it had one workload, and it granted a fixed credit to an unthrottled guest. Two signs never ran in it.

## What was built

Each machine has a queue of bytes each way, with a rate and a buffer. A plain Reno runs over them, whose acknowledgements queue too, and which
repeats itself, so that packets can be counted. Workloads can share hosts. The shipped `SharedLink`, `Pacer`, `Throttle` and `Redial` run in every seed.

The first try paced every guest. Two scenarios then lost their point, since a throttled guest never fills the log, and 4 of 1,500 seeds were never
protected. So a guest with ballast stays unpaced, as before.

`ReplicaSet` was split first. The traces of 400 seeds were the same, byte for byte, before and after.

## The scenarios that failed on 200 seeds

| Scenario | Failed | Cause | Now |
|---|---|---|---|
| `APrimaryLagsAndGoesDeaf`, `APrimaryLagsAndTheGatewaysAreCut` | 10 each | The test's. It waited for a moment with no request on its way, which a lag of 40 ms seldom leaves. [The earlier guess](takeovers.md), that `protected` never came, was wrong. | 0 |
| `EndsProtectionWhileItLasts` | 4 | The simulator's. Its narrow link spaced only queued entries, so with one in flight it was not slow at all. | 0, on a queue of bytes |
| `AHostThatStillStallsGivesNoProtectionWhenItIsTakenBack` | 2 | The product's. A resync ended before the new copy's stalls showed. | 0: such a recruit is watched for 400 ms |
| `AResyncEndsWhenTheOldReplicaIsBack` | 1 or 2 | The product's. Of two silent replicas one answered a few milliseconds sooner, and the other was dropped. | 0: one that has just returned backs no drop for a lease |
| `TheOldWitnessGoesOnWithoutAResync` | 1 to 3 | The test's. A toy resync of 30 ms ended before the old witness had been dialed again. | 0, with resyncs that do not end |

## Why the times are the same

The proposed times were tried on today's signs: a takeover after 160 ms, or 440 alone, a bridge after 110, and a drop after 220.

| Scenario | Seeds of 10 that failed | With today's times |
|---|---|---|
| The shared standby stalls for 260 ms, as [real networks do](../docs/fleet.md) | 10 | 0 |
| A queue of 300 ms forms at a stroke (`Queue.ChangesNoRole`) | 10 | 0 |
| A shallow queue overflows under four busy guests | 1 | 0 |
| Hosts wait 30 to 100 ms for a core | 0 | 0 |

A false drop of a shared standby costs a resync for each workload, so the times stay. The shorter takeover was not tried by itself.

A shorter takeover would meet the target of 200 ms, but each of those stalls that lasts over 160 ms would then cost a failover.

## What each sign bought

Each was switched off alone, for 20 seeds of the scenarios on links, stalls and failovers, and 2,000 random seeds. No random seed noticed any of them.

| Sign | Scenarios that failed | Now |
|---|---|---|
| A pulse ends the primary's silence | 2 | Kept: it is what a gap is measured by |
| A late echo | 7 | **Strain** |
| A jam that lasted is remembered for 2 s | 3 | Every strain is |
| Echoes prolong a jam | 0 | A strain ends with the next answer |
| The primary tells of a queue | 0 | It passes its strain on |
| A replica says that it is swamped | 1 | It strains the primary's end, and waits as long itself |
| A neighbour's late heartbeats, at the primary; at a replica | 2; 1 | Strain at the primary; packets at a replica |
| The witness vouches for a primary behind a queue | 1 | It applies the same rule as the standby |
| Patience grows with the heartbeats' peak delay | 1, which a neighbour caused | Gone |
| That is less for a stuck primary | 1 | Gone with it |
| Heartbeats late for a whole lease; one 300 ms late; a late acknowledgement | 0; 0; 0 | Gone |
| The primary's packets still arrive; a neighbour's | 0; 0 | **Packets**, as one sign |
| A host forgives its own stalls | 1 | **Own stalls** |
| A replica that no entry reaches gets 2 s | 4 | Kept, as a limit of its own |
| Its 500 ms start anew when one does | 1 | Kept |
| Behind a queue, gateways and etcd are excused | 1 | By the strain |

No scenario needed the hold after 8 ms, the rest after a queue, hurried heartbeats, a second `Open`, the lagging witness or a gateway's 6 s. All stay,
since they answer [faults on real TCP](full-link.md) or buy no patience.

## The model that ships

Three things tell slow from dead: a strain (`src/protocol/strain.h`), packets that still arrive, and a host's own stalls. A strain has three sources: a late pulse or echo,
the other end's word, and a neighbour's late heartbeats. Counted by source, there are five signs.

- **A path's own delay is timed by pulses, with the kernel's stamp.** TCP repeats a dead primary's last heartbeat, and a stalled host reads late. Four of the old signs
  told those from a queue by how long the lateness lasted. A pulse is never repeated, and one that waited is not echoed, so one late pulse is enough.
- **A strained standby says so in its acknowledgements**, with a value that 0.3.2 knows. So patience cannot outlive `protected`, and the primary need not model it.
- **Pulses are not unconditional.** The proposal was a beat every 10 ms between hosts. It shows a queue as that forms, and so does a pulse that starts 8 ms after an answer is
  overdue, where it was 45 ms. That costs an idle workload nothing, and needs no new datagram. The beats were not built. They would serve an idle guest better,
  whose first pulse can be 43 ms behind a queue's start.

The first wrong guess was that early pulses would replace the count of packets, as the simulator said. In `slow-link-primary` a link fell to a fortieth of its need, and a living primary was replaced
after 214 ms. Its first pulse can stand behind that much of its own entries. The count is back.

The second was that neighbours need share only their late pulses. Those stand at the back of a queue, and in `short-shared-2mbit-2s` a living standby was dropped before any came. Late heartbeats are shared again.

Close pulses cost bandwidth. Sent at each overdue answer, they left six guests 76 and 90 replies of that scenario's 8 s, against 129 and 147 before. They now go only on a path whose lease has held for 2 s.

Beside a host of 0.3.2, each end keeps its own rules. A new replica gets an old primary's first pulse later, and an old replica's stall strains a new primary's path for 2 s.

## A standby that keeps stalling

It left its own stalls out of the silence, so on a tenth of the time 200 ms took 2 s. It now asks the witness by the wall clock, and forgives nothing once that has agreed for 150 ms.
With stalls of 47 ms and runs of 3 ms that begin as the primary dies, the simulator's standby is recorded as primary within 600 ms. A single long stall still delays a takeover by its length, as any second fault would.

## On real links

The last build passed eight black-box scenarios on short links, stalls and upgrades from 0.3.2, and 21 system tests. Earlier builds ran about 35 more of those scenarios, which found the faults above.
In `short-shared-10mbit-1s` the worst-served guest had 68 and 85% of the mean on two of those builds, and 59 and 76% with the old signs. The earlier 32% did not recur, and has no known cause.

One matcher at 25,000 requests a second, on eight cores, had a p99 of 1.9 to 4.8 ms in six runs of 7 s, median 2.9. With the old signs it was 1.8 to 5.3 ms, median 2.3.
Runs so short cannot tell those apart. The hosts of six nearly idle workloads took 0.20 cores, against 0.19.

| Longest wait in one system test each, on a busy machine, ms | Killed | Frozen | Cut off |
|---|---|---|---|
| Primary | 104 | 239 | 247 |
| Standby | 68 | 544 | 538 |
| Witness | 42 | 526 | 524 |

Two of 30,000 random seeds ended without service in one way: the record named a mirror whose standby had restarted, and the primary had lost etcd. It now gives way to that mirror, as to an earlier primary's bridge.

## What is not done

- The named durations are far from 65. Most are not about liveness, and merging those that only share a value would hide them.
- An idle workload's cost is its heartbeats, which `protected` needs within each lease. The model does not change that.
- A primary that is cut from the only disk that works [still holds output](any-disk.md), as in 2 of 30,000 seeds.
- Some states still travel as prefixes of text, such as `kCopyIsLost` and `kTimerHalt`, since 0.3.2 sends or stores them so.

## Two clocks that nearly agree

On separate machines, one host's loss held clients for 2.5 s. A witness timed the new primary's first heartbeat against the dead one's clock, before its record had the new term. If the new clock was 70 to 200 ms
behind, as when machines boot together, the dead host looked late and not dead, and its neighbours' workloads waited out a strain. One machine has one clock, and the simulator's differed by minutes, so neither showed it.
Only stamps of the record's term are timed now. `CloseClocks` failed on 5 of 10 seeds before that.
