# Resting workloads

## The problem

An idle `ccr-kv` took 1.8% of a core over all its hosts and gateways, and nearly all of it was waking threads: 185 times a second for heartbeats, 45 for reach checks and 24 for keepalives.
So 1,000 idle workloads on 500 hosts filled 32 cores before they had all been created. The target was 0.3%.

## The design

A primary that has nothing to do marks its heartbeat. Once all replicas have answered, it sleeps for 900 ms, and then does the same again. Each gateway's stream does likewise, by itself.
Meanwhile one thread in each process beats to the hosts on which its sleepers rely. It wakes them if three beats are missing, or if a beat names their peer as stuck.

| Question | Choice | Instead of |
|---|---|---|
| What becomes of the lease? | It lapses. A reply needs an acknowledgement anyway, and that renews it. | Beats that extend it, which would put a second thread into the proof of safety |
| What does a copy do when beats fail? | It wakes the workload, and the usual rules decide. | Rules for failing over while asleep, which would be a second copy of them |
| How does a replica refuse or end a rest? | By an `Ask`, which wakes the primary | A field in each acknowledgement, which could not end one later |
| How does `protected` stay true? | A report first takes a round of heartbeats. | Carrying each cause in the beats: etcd, notaries, disks and paths |
| When does the beats' thread read? | Only as it sends, once for all links | At each arrival, which costs a wake-up for each peer |
| Which link carries them? | One of their own | The [notaries'](control-link.md), whose beats are seven times slower, and which gateways lack |

Stopping the copy's clock while it rests would have needed no change to any timeout. But stamps and callers outside the protocol use the real clock, so it was not built.

A gateway rests independently, so that one client's request does not wake the others. A primary that no gateway reaches must still give way within a second. So when a replica reports a complaint, the primary rouses its resting gateways, and they have 300 ms to answer.

A workload also rests while it lacks only etcd. Otherwise a stall of etcd would wake the whole fleet at once.

## How often to beat

The first version beat every 100 ms, and began the usual 200 ms of patience after two missing beats. A frozen host was then replaced in 300 to 500 ms, and the scenario `AnIdleWorkloadStaysProtectedAndFailsOverAsFast` failed.
So beats now go every 35 ms, as idle heartbeats do, and the silence counts from the oldest that the last beat can be. The prices:

- Three times the beats. At 100 ms, those of twelve hosts and two gateways took 5.4% of a core.
- A resting primary's host is sure to survive a stall of 130 ms, where an idle one survived 165.

The kernel knows when the last beat arrived (`tcpi_last_data_recv`). That would win back those 35 ms, and was not built. A replica relies on the link that its primary's host has dialed. A standby's host still dials the witness's, since a firewall may cut only that direction.

## What else woke the copies

- A host asked every copy about itself five times in 2 s, for its listing and for moves, and at each request about any one workload. Now a recent answer will do, unless the request is about that copy.
- Each copy read its record every 3 s. A resting witness leaves that to the primary. A standby does not, since it must know how quickly etcd answers.

These parts were not timed one by one.

## What is left

Among 200 on twelve hosts, a workload then took 0.39 to 0.43% of a core. With [fewer calls to etcd](etcd-load.md), fewer links for beats and rarer scrubs of many small witnesses, one run gave 0.297%, with all primaries on one host. These figures are from different days, and not from alternating runs.

Before those last steps, with 60 workloads on twelve hosts, beats of 100 ms, and four busy cores, threads took these ms of CPU in a second:

| For each workload | | For all hosts and gateways | |
|---|---|---|---|
| The primary | 0.8 | Beats | 54 |
| Two gateways | 0.4 | Notaries' beats | 53 |
| Scrubbing two witnesses | 0.4 | Tests of paths | 38 |
| Two witnesses | 0.3 | Clocks, timers and etcd, with the workloads' lookups | 115 |
| The standby | 0.2 | | |

## A risk

A host with more workloads than its cores could keep awake has no slack: a stall of 100 ms wakes them all for a second. So [a host is sized](../docs/deployment.md#many-small-workloads) for its workloads awake.

## Tests

A third of the simulator's seeds slow their clients until the workload keeps falling asleep, and then run the usual faults. The suite `Resting` has the named cases, and five mutations check it.
A review found one bug, in the census: a witness that stopped before it answered, and opened again under the same id, was never asked again.
