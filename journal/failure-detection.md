# Failure detection

## The problem

The pause at a failover must stay under a second, yet a busy guest or a full link must not cause one. A wrong
guess costs only a pause, because [fencing](fencing.md) protects the data. It is still the dearer mistake: a
failover ends in a resync of the whole image.

## What ships

Heartbeats go every 25 ms on a link of their own, or every 35 ms while the guest is [idle](scale.md#idle-cost). The times are in `src/protocol/timing.h`. Signs of
[a full link](full-link.md) lengthen them.

| Sign | Who acts | After | Why |
|---|---|---|---|
| A link closes, and a redial is refused | the standby takes over | at once | The kernel says that the process is gone. |
| Silence, and the witness hears nothing either | the standby takes over | 200 ms | Two observers rule out one bad link. |
| A replica is silent, or stores nothing | the primary drops it | 500 ms | Cheaper than a failover when only their link is cut. |
| A replica answers and has stored all that reached it, but no entry gets through | the primary drops it | 2 s | A full link loses packets; see [fault-runs.md](fault-runs.md). |
| Silence, and the witness disagrees or is silent | the standby takes over | 750 ms | A live primary would have dropped it by now, and its swap would fail. |
| Silence, and no takeover is recorded | the witness asks for a restore | 1.5 s | The standby has had its turn. With no standby recorded it is 750 ms. |

A process that finds its own timer more than 20 ms late does not count that time against its peers.

## Primaries that are alive and useless

Silence misses a primary that can send but cannot serve. Such a primary marks its heartbeats `stuck`, and
replicas count them as silence. It does so when:

- it has heard no replica for 400 ms;
- it must drop a replica, and etcd has failed it for a second;
- it hears no gateway, while a replica reports that a gateway is looking for it.

The first of these waited a second at first. The simulator cut all traffic into a primary and none out of it,
and clients waited 1,213 ms. At 500 ms no single fault reaches a second; [simulator.md](simulator.md) has the
longest pause that was seen.

## Candidates that are deaf

A host that can send to etcd but not hear it can win a swap and never know. The simulator's one-way partitions
showed a deaf standby deposing a healthy primary, and a deaf primary dropping the one replica that could have
succeeded it. Service then stopped for as long as the partition lasted.

Now a swap that rests on silence waits for a read of etcd that began after that silence did. That costs one
round trip to etcd. A refused redial and a switchover skip it, since the candidate has just heard something. A
partition that begins between the read and the swap can still do this harm. Closing that window would take a
second swap to confirm each takeover, on every failover's path.

## A primary behind a full link

The [black-box check](independent-check.md) cut a primary's own link to a tenth of its need, 2.5 Mbit/s for six workloads. Standby and witness
then both heard nothing for 200 ms, so two observers were no help. Each row adds to those above it.

| The standby, or the primary | Runs with a failover, 20 ms queue | 500 ms queue |
|---|---|---|
| As it was | 1 of 4 | 4 of 4 |
| Waits up to 750 ms if heartbeats have lately come late | 0 of 12, but one lost a gateway | 8 of 12 |
| Also if packets arrive during the silence | 1 of 12 | 4 of 12, and one lost a gateway |
| The primary sends 8 KiB at most, and no hurried heartbeats, while its lease has lapsed | 0 of 16 | 6 of 16 |
| Waits 2 s more if the last heartbeat was too late for the lease | | 3 of 24 |
| The longer waits end at 600 ms, and a gateway repeats its Hello every 2 s, not 10 ms, on a link that holds | | 6 of 24 |

I expected a growing queue to show as late heartbeats first. Often it does not. If the queue is on the way *to* the primary, TCP's acknowledgements
stand in it, the primary's TCP times out within 25 ms, and it sends nothing new. The standby's process sees a clean stop, but its kernel sees the
repeats, and `TCP_INFO` counts them. A dead or frozen primary repeats nothing, so those failovers are as quick as before.

I also blamed a later failover on a standing queue that the estimate had forgotten. The log put it 0.37 s after the link shrank, so that was wrong.

The last row gives some of that back. A primary that is cut off one way repeats packets too, and at 750 ms its failover took 0.85 to 0.93 s, too near the promised second.
The Hellos came from separate machines, where a client waited 6.6 s after the link was restored: each queued Hello had made the primary resend its output.

What was left was a silence of 600 ms straight after a punctual heartbeat, and more rarely one of 200 ms with no sign at all.
[full-link.md](full-link.md) goes on from there.

## A standby that a gateway cannot reach

That check also found `protected` claimed while a gateway was cut from the standby. The failover then left that gateway's clients without replies, and
reset them. Each gateway now asks the standby every second, and tells the primary when five questions in a row go unanswered. The standby could
have checked instead, but it does not know the gateways' addresses, and they dial it anyway.
