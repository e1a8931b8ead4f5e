# Telling a full link from a cut

This goes on from [failure-detection.md](failure-detection.md#a-primary-behind-a-full-link).

## The problem

In `narrow-shared-link-500ms`, a host with six copies has its link cut to 2.5 Mbit/s, with a queue of 500 ms each way. Version 0.2.0 failed a living
primary over in 6 of 24 runs, dropped replicas in most, and released nothing for the whole shortage.

I had put that down to TCP, and expected heartbeats over UDP to end it. They did not. A packet capture, which I should have taken first, showed
that the need was 50 Mbit/s and not 25, and that both queues stayed full for the whole ten seconds. Most of what filled them was ccr's own repeats.

## What each step bought

Each row adds to those above it. Twelve to sixteen clusters ran at once on 32 vCPUs.

| Step | Runs that failed | What the capture showed next |
|---|---|---|
| Pulses and echoes by UDP | 3 of 12, and 4 of 12 | An entry that was 100 ms overdue made the primary send Open every 20 ms. Each stale answer had the entry sent again, outside the window. |
| No Open behind a queue; pulses tell the standby of the queue | 1 of 12 | The inbound queue filled in 30 ms, so the first echo took 630 ms, and a deaf primary has only 600. |
| A host's copies share late arrivals; no entries until the queue drains | 0 of 16, with 14 replicas dropped | Entries of 64 KiB, made before the rate was known, filled the queue again at one stroke. |
| A replica excuses itself; a standing queue is remembered for 2 s | 0 of 24, none dropped | |

## What two reviews found

One read the change, and showed six ways in the simulator in which the new patience outlived `protected`. One echo that was 25 ms late, as after any
stall of a replica, bought 3 s, and a steady lag of 40 ms kept a useless primary for ever. The rule since then is that a sign either only slows the
flow, or also shows in the status. `tests/sim/patience_test.cpp` holds those cases.

The [black-box check](independent-check.md) then wrote 27 new scenarios, and found four more:

| Finding | Runs | Change | Runs after it |
|---|---|---|---|
| An idle primary beside a busy one was failed over | 4 of 9 | Entries wait once an answer is 8 ms overdue; packets for a neighbour count as a sign | 0 of 10 |
| A witness that was lost just after a jam cost up to 1.8 s, though `protected` | 11 of 36 losses | The witness's jam shows in the status | 0 of 10 runs |
| A failover with the witness behind a short link took up to 1.8 s | 6 of 10 | A new primary starts with epochs of 8 pages, growing by an eighth; so does one whose link stopped | 2 of 14 |
| | | A witness that lags by 300 ms behind a full link shows in the status | 0 of 28 |
| At 2 Mbit/s a client heard nothing for 5 s, and replicas were dropped | 18 and 12 of 18 | A replica sent its record to each waiting gateway ten times a second, which was a fifth of the link. The link also rests for 100 ms once it has drained. | 11 and 0 of 56 |

A second reading found a dead gateway's excuse hiding the loss of the others for 6 s, and 600 ms of patience added to a deaf primary's 400.
Both are [listed](test-review.md) with the sweep that found them, and mended.

The last row is a thirtieth of the need, and a workload then gets about five replies a second. In a third of the runs it got two. I took that for chance, twice.
Logging each entry showed that the small epochs began only while entries waited. If it was the input that had stalled, none did, and the input then came in
a burst and made epochs of over 100 KiB, left uncompressed. With that mended, none of 24 runs had under four a second.

Requests run in the order of arrival, so a gateway whose input came half a second late still waits seconds for its turn. Taking turns by gateway would need the
backlog to stay outside the guest's ring, which costs throughput as the link recovers. It was built [later](slow-link.md#gateways-take-turns).

## A million seeds

Two failed, both for want of service, and neither lost a reply. In seed 726309 a primary could hear only a witness on its own host, and its pulses kept
the standby from taking over. Such a witness no longer counts. In seed 251733, after five faults, the only gateway reached neither etcd, nor the primary, nor a
living copy of the last record that it had seen. The standby's host had restarted and held a new copy, but refused a link to the old id. A gateway that is
refused now [sends its record](../docs/formats/protocol.md#lanes) to that host on the probe lane and names the workload, and any copy there answers with a later one. In that
seed the gateway is served 0.8 s after the cut.

The gateway's own lane could not be used for this. A copy keeps one link for each peer and lane, so a link meant for a dead copy would have replaced the one that
carries input to a primary on the same host, and the new copy's answers would have passed for the dead standby's. A host with no copy of the workload
still refuses. It could read etcd for the gateway, but that needs a thread for each question, and a gateway whose known hosts are all dead would be no better off.

## What lost

| Option | Why |
|---|---|
| Holding entries whenever the round trip is 10 ms over the quickest | Not built: another program's standing queue would starve the flow. The rule compares with the usual round trip instead. |
| Reporting any witness that lags by 300 ms | In the simulator, a guest that outran both its links was then never `protected`. |
| A longer lease while the link is jammed | Not built. Replies would flow without draining the queue, but a successor's wait would have to follow it through restarts and older versions. |
| Pulses all the time | Not built. They would add to the cost of an idle workload, and say nothing while TCP works. |
| The machine's congestion control | With BBR, 3 of 26 runs with a 20 ms queue stayed at 35 kB/s for 3 s after the link was whole. With Reno none of 12 did. |

I expected BBR to explain the latency tail too, and it did not. On separate machines Reno and BBR gave the same latency. The p99 of all requests in three pairs of runs was 5.8, 6.5 and 6.9 ms against 6.0, 6.5 and 7.2.

## The settings of 0.6.0

Once an answer is 8 ms overdue, the primary keeps only 8 KiB in flight, and sends [pulses](../docs/formats/protocol.md#pulses) by UDP, which the replica echoes.
A pulse ends the primary's silence, but renews no lease and releases nothing. Both ends time it by the kernel's stamp, so a stalled host does not pass for a queue.

| A path is | When | Until |
|---|---|---|
| **Strained** | A pulse or its echo is later than the lease. So is a path that has stopped, once heartbeats begin to reach either host that late, for any workload. Each end tells the other. | 2 s after the last, and the next answer. A single jam of under 250 ms is over once 256 KiB has crossed without delay. |
| **Slow** | It holds the guest back at under 4 MB/s, whether that is the whole link or the guest's share. Behind a queue of about 40 ms, no rate is enough. | It has made the time up, or the guest has not waited for 1.6 s |
