# What scale taught

The figures are in [earlier-fleet-figures.md](earlier-fleet-figures.md). Separate machines here are virtual ones, joined by tunnels that use their cores.

## Nothing but a last resort may read the whole fleet

The first try at 400 workloads on 1,000 hosts, on one busy machine, collapsed: 51 of 200 parallel creates failed. Each
placement read every host's entry, and each waiting create polled every 50 ms. Hosts now publish under their rack too, placement
reads that first, and waits poll less often as they last. The next try passed, though with 16 creates at a time; 128 at a time
passed on 442 separate hosts. A cache of the list in each process was rejected unmeasured, since the readers are hundreds
of different processes.

The same run showed 2,900 etcd requests a second from 1,000 empty hosts, where leases explain 670. Use was rounded before it was
published, but disk capacity was not, and it follows the file system's free space. Rounding it left 990, and etcd went from 4.6
cores to 2.6.

Gateways got `--rack` before the first large run: 80 of them, each serving 400 workloads, would be 32,000 threads and links.

## Moving back

A promoted standby places its own new standby as if it were a primary, so the way home takes two resyncs, not three. The second
lands on the copy that it just left: 11 s for 16 GiB, against 31 s for a fresh one. Each move must strictly improve a fixed order
(named host, role, rack) in which load plays no part, so no two moves can undo each other. Only a failing host can cause
flapping, and the doubling wait is for that.

A workload that names its primary does pay three resyncs when that host is slow to return. Waiting for it would save one, at the
price of staying unprotected, so protection goes first.

## Turns at a standby host

A host admits four fills at once. The first rule sent the rest to any other standby host. In 20 racks that protected all
20 within 9 to 20 s, but put 12 on hosts that had their own rack to carry while two spares stood nearly empty. A minute later
the host with 23 standbys made all of them wait 4 s. Its counters were not collected, so the cause is a guess: its tunnel, or its
memory, which was 81% full. Now a standby passes a busy host only for one with at most four more. In three racks all
20 went to the spares, within 7 to 21 s: waiting cost almost nothing.

## A standby that stalls again and again

A replica is dropped after 500 ms without progress, and any progress starts that time anew. So a standby that keeps stalling for less is kept, its guest is
slowed, and requests queue for as long as that lasts. This could explain the fleet's 4 s, which hit just the workloads of one standby host. It is not proof: that host's
counters are gone, and the test below has not been run on separate machines.

One matcher took 25,000 requests a second over loopback, with 128 MiB resident and an idle spare standby host. All roles shared four cores of a busy machine. The standby's
`ccr host` got SIGSTOP and SIGCONT in turn, for 8 s in each row and 10 s in the last. Each figure is the longest wait of one run, in ms. Every answer was right.

| Stopped, running | 0.1.0 | 0.2.0 | 0.3.0 | 0.3.1 |
|---|---|---|---|---|
| 300 ms, 50 ms | 338 | 341 | 444 | 4,094 and 479 |
| 300 ms, 5 ms | 5,304 | 1,163 | 6,819 | 7,374 |
| 100 ms, 1 ms | 530 | 840 | 6,396 | 7,784 |
| 100 ms, 100 ms | | | | 111 |
| 200 ms, 800 ms | | | | 210 |

Only 0.2.0 dropped the standby, in the second row, which cut that wait short. In its run with waits of seconds, 0.3.1 reported that the link to the standby was full.
The guess, from the code alone, is that a stalled host echoes
pulses late, as a queue would. The primary then cuts its window to 8 KiB at each stall, and sends nothing for 100 ms after it, which is when the standby runs.

Both halves of that guess were wrong as a cure. Withholding the echoes of pulses that had waited in a stalled host left the waits at 6.7 and 6.9 s, because a lapsed lease shuts the window
too. Opening it would undo what keeps a shrinking link from a false failover, and a host with 1% of its time is no standby at any window.

So a replica now measures its own stalls, which no link can fake, and its primary drops it. The first three rows became 442, 576 and 957 ms. The replica does not declare itself broken,
because a whole machine that stalls would then lose both copies. For the same reason a primary that has just stalled itself ignores the report.

That version saw only stalls of 70 ms, since a stall shows as a late tick. The black-box check then killed a primary while its standby stalled for 45 or 60 ms at a time: status said `protected`, and
clients heard nothing for 1.6 and 3.0 s, as on 0.3.1. Now a late heartbeat makes the ticks come every 5 ms, and the report ends `protected` 400 ms before it ends the replica. Those scenarios then passed 15 of 15 times.

The price: with no spare host, the workload rests on one replica meanwhile, and its death then costs a resync (2.4 s in the simulator, against 0.5). A standby that runs over two fifths of the time is not reported steadily, and a failover to one with stalls of 200 ms took 1.6 s there.

## A power cut is not an instant

Every earlier test of power loss stopped all hosts together. On 444 machines the cut took seconds to reach them all, and 21
workloads saw their witness die, dropped it after 500 ms as they must, went on replying, and then lost both copies in memory. No
rule was broken, and they stayed `down` rather than go on silently, but released replies were gone. The other 379 lost nothing and paused for
up to 37 s, and `ccr recover --all --force` had all 400 protected within 25 s.

A pause under a second when a witness dies, and a disk behind every reply, cannot both hold with one witness. [A bridge](power-loss.md)
on the primary's disk has since closed the gap. What worked then was to
stop etcd first, since no replica can be dropped without it. Three racks lost nothing that way, with one host going 3 s before the rest.

## Wrong guesses

- The first power cut of one rack ended with four clients reporting impossible fills, which looked like a rollback. All four came in
  resends of reports made after the restore. A backlog of 25 s is more than the matcher's 64 MiB of history; with 384 MiB the run was clean.
- The first rack had a p99 of 48 ms. The two machines of gateways and clients were at 7 of 8 cores; four gave 11.5 ms.
- Matchers without replication were meant to be the floor. Twenty of them timed out, because a gateway batches and they do not.

## Idle cost

Nearly all that an idle workload costs is wake-ups for heartbeats. In the fleet's runs it took 2.2% of a core on one busy machine, and about 2.7% on
separate ones, against a target of 1%. On one quiet machine (`ccr up`, 20 idle matchers against none, the CPU time of all processes over 10 s) it took 1.04%.

An entry's own acknowledgement renews the lease, so an idle primary needs heartbeats only to report `protected`, and to be heard. They now go every 35 ms
while the guest writes nothing, which gives 0.84% to 0.96% in three runs. An answer then has 25 ms to come within the lease, and a primary may stall for 165 ms, not 175,
before it is replaced. A longer interval would need a longer lease, which every failover outwaits. The pause matters more.

## One rack again, for 0.2.0

The rack's p99 was 12.3 ms at commit 877c018, and 22 ms on another set of machines, where 5b2c861 gave 25 ms. Now it is 5.6 to 6.6 ms. That is
no gain of 0.2.0: version 0.1.0, run in turn with it on the same machines, gave 6.2 to 6.8 ms. The primaries had 4 cores this time, against 2 in the
fleet, and the machines were others. Figures from two sets cannot be compared.

One difference did show. Creating all 20 took 29 to 31 s, against 19 to 21 s on 0.1.0, with etcd's start included in both. The witness is now filled
before the standby, which explains about 2.5 s.

That order has a second effect. A standby host fills four copies at a time, except for workloads with no replica at all. In 0.1.0 a new workload had none,
so all twenty went at once. Now it has a witness, and waits its turn. Where the senders are the limit, four do not keep the standby busy. On one machine, with one core for each
primary's host, eight for the standby and 512 MiB resident, the standbys took 2.4 to 2.5 s in 0.1.0 and 3.5 to 3.6 s in five rounds in 0.2.0, and all of the creating 4.7 to 4.8 s
against 5.7 to 6.3. A lone `ccr create` is no slower: 0.2 s with 16 MiB resident, and 2.3 s with 1 GiB, in both. The turns were kept, since they also bound what new workloads do to the
live copies on that host. This was not tried again on separate machines.

A request crosses the network four times, to the primary and back and to the replicas and back, which is 2.4 ms of the median's 3.9. Matchers
with no replication cross it twice, and their p99 of 3.6 ms is already over a tenth of 34 ms. Twenty of them failed again: the tunnel
took a whole core on a client's machine, a plain TCP round trip took up to 1.8 s, and six clients timed out.

### Whose stall

Every machine ran a TCP ping-pong beside the load, 50 times a second. Two protected runs had a p99 of 295 ms, one with 4 matchers and one with 10.
In both, the probes to the standby host stalled for up to 209 ms at the moments when replies did, about every 2.3 s, and no others did. Two runs with
no replication, in which that machine was idle, showed the same stalls. All four came just after it had freed 10 GiB or more and not taken it
again, so the guess is that the hypervisor was reclaiming memory. A run with 10 on a settled machine had 6.3 ms.

The worst servers of the runs with bursts and plain stores have no such excuse: no probe took more than 15 ms. Each had one bad
stretch of 200 to 300 ms, and the cause was not found.

With 40 and 60 guests on one standby host, the longest waits (155 and 177 ms) hit just the guests of one primary machine, whose probes stalled
at the same moment. The standby's cost grows more slowly than its guests, since epochs lengthen: from 1,000 a second with 20 to 500 with 80.

### Thirty minutes

No failover, and no host or gateway logged a line. The median went from 3.9 to 5.1 ms, back to 4.2, and up again. The standby's `ccr host` moved with it, between 1.6
and 2.8 cores for the same work, while the gateways' use stayed level. Since it came back down, a neighbour of that virtual machine is likelier than
growth, but that is a guess. The primaries' hosts went from 0.35 to 0.47 core after two minutes and stayed there, which was not traced.
Short runs flatter both. The machines of the capacity runs were at work during the first seven minutes, which were among the fastest.

Three moments had waits over 50 ms, and the probes of the network, the disk and a sleeping thread saw none of them:

| At | Longest wait | Who waited |
|---|---|---|
| 269 s | 155 and 133 ms | Two workloads, one with its witness and one with its primary on the same host |
| 846 s | 75 and 69 ms | Two of one gateway's five |
| 1,488 s | 142 ms | One workload |

The first points at that host's process. If all of it stalled, it came near the 175 ms after which a busy primary is replaced.

## 400 matchers on 0.4.0

[The earlier figures](earlier-fleet-figures.md#400-matchers) have that run. Each machine recorded its stolen time, and each wait of a second was set beside that, the bare round trips and the events.

| Who waited | How long, s | What the records show |
|---|---|---|
| All of rack 3 | Up to 16 in the steady and bursting run, and 34 in the next | Its standby had 2.5 to 2.8 cores stolen, and the next worst 1.1. Bare trips took 17 ms at the median and up to 200. Events blamed the link to that standby. The worst of the twenty also had 0.7 core stolen from its primary. |
| Two primaries of other racks | 3.8 to 9.3 | 0.74 and 0.9 of 2 cores stolen. Bare trips through them took 20 to 34 ms at the median. |
| One that lost its witness in a burst | 1.08 | The drop came 540 ms after the kill, though the process was known to be gone. Its gateway's machine had 0.7 core stolen, and the burst's backlog took the rest. At least three others dropped theirs as late, and waited about 0.7 s, where one that took 90 ms waited 0.3. Why those drops were late was not found. |

The 4 s of version 0.1.0 did not come back for the workloads of the destroyed standby, and its cause stays unproved. A rehearsal showed [one way](noisy-links.md#a-stall-of-200-ms-cost-seconds) in which a
standby's stalls make all its workloads wait for seconds, but in code that is newer than that run.

### The power cut

It took 3 s to reach all hosts, so 55 standbys took over before they died, and 15 bridges were handed back afterwards. All 400 were restored from witnesses.

etcd was at 3.2 of its 4 cores from the cut until 25 s after it, changed leader several times, and was out of the hosts' reach for 11 s. Its slow requests were nearly all reads of workloads' records. The likely source
is the gateways: 1,600 streams each ask every 20 ms at first, and slow down only by a sixteenth of their wait. Restores began 27 to 33 s after the cut, against 10 s in one rack. One watch for each gateway
in place of those reads should end this, and was not built. Standbys that had to wait their turn went to other racks, and all had a protected copy again within 165 s.

### A session that starved

One session's input did not reach its matcher for 72 s, so the matcher logged it out. Two other workloads had waits of 100 s, where the median had 50.
Reports of trades that others cause count as the output of a session's own input. Behind a backlog, seconds of them fall on a sample of 64 bytes, so the session looks costly and must take
[turns](greedy-clients.md). Two turns were under way at once, and each lasted as long as the 4 MiB ahead of it. The `Outage` unit test models this, and showed a silence of 74 s.

| Option | Longest silence in that test |
|---|---|
| A turn makes way once 64 KiB have followed it | 67 to 71 s, since those who wait come to the front together |
| **One more short turn for each 32 KiB of other input in the stream** | 4.2 s. Without a backlog nothing changes. |
| Count only the output of the epoch that answers a piece | Not built: it would miss output that a guest spreads over later callbacks. |

The change has not been run on separate machines.

With all 400 running, `ccr status` took 0.3 s.
