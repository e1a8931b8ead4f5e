# The fleet's earlier figures

[The fleet](../docs/fleet.md) has today's figures, and the steps that produced these.

Racks laid out as in [Deploying a fleet](../docs/deployment.md), on virtual machines joined by tunnels. The tunnels
run on the machines' own cores, a round trip takes 1 to 2 ms, and processors (AMD EPYC) differ by up to a factor of two.
A real network would give lower latencies and faster resyncs. A figure is from one run unless several are listed.

| | Version | Full size | Scaled down |
|---|---|---|---|
| [One rack](#one-rack) | 0.3.2, or an earlier one where it says so | 20 workloads, 16 GiB regions, 310 MB/s dirtied by each | 1 GiB resident each. No link was shaped. |
| [The fleet](#the-spike) | 0.1.0 | 400 workloads, 16 GiB regions, 310 MB/s dirtied by each, all at once | 1 GiB resident each: a standby had 32 GiB, not 320. No link was shaped. |
| [One large workload](#all-16-gib-resident) | 0.1.0 | 16 GiB resident, 313 MB/s | One workload |
| [One machine](#1000-hosts-on-one-machine) | 0.1.0 | 1,000 hosts, 400 workloads | Idle guests of 64 MiB |

## One rack

Each of 20 matchers got 25,000 checked requests a second from 200 sessions. The primary hosts had 4 cores, and each held a neighbour's
witness. All standbys were on one host of 8 cores. Four gateways of 8 cores also ran the clients, and three etcd members shared a machine.
In every protected run each answer was right, no term changed, and `ccr verify` found the copies equal.

Order to reply, in ms, for three alternating rounds of 15 s with new seeds, on version 0.3.2. A TCP round trip beside the
protected runs had a p50 of 1.7 to 2.0 ms, and a p99 of 3.3 to 4.1 ms, between the median pair of machines.

| | | All requests | Median server | Worst server |
|---|---|---|---|---|
| Protected | p50 | 5.8, 5.0, 5.0 | 5.7, 5.0, 5.0 | 6.9, 6.2, 6.0 |
| | p99 | **10.8, 9.1, 9.0** | 10.4, 8.6, 8.8 | **30.7, 10.5, 10.1** |
| | p99.9 | 25.1, 16.9, 13.4 | 14.0, 15.7, 12.4 | 150, 32.0, 51.2 |
| `--epoch fixed:25ms` | p50 | 22.5, 22.5, 22.0 | 22.8, 22.5, 22.3 | 24.1, 25.6, 23.3 |
| | p99 | 35.8, 35.8, 34.8 | 35.3, 35.1, 34.3 | 360, 39.9, 36.4 |

Both runs of the first round had a stall, which plain TCP probes to or from the same host also saw. In the protected run two servers that shared
that host waited 136 and 160 ms, and a probe 87 ms. With fixed epochs one server waited 425 ms, and two probes in a row 264 and 135 ms.

Over all requests the p99 is 25% to 30% of that with fixed epochs, which misses the target of a tenth. A reply takes two round trips, and one of those alone
has a p99 of about that target.

| | Epochs a second | To the standby | Standby host's cores: the machine, `ccr host` alone |
|---|---|---|---|
| Protected | 950 to 980 | 4.7 MB/s each | 3.8 to 4.3, 2.1 to 2.4 |
| `--epoch fixed:25ms` | 40 | 6.5 MB/s each | 1.9 to 2.1, 1.0 |

The machines matter. On a set with a round trip of 1.1 ms, and 256 MiB resident, an earlier version's worst server had a p99 of 7.1 to 8.4 ms in three runs.

### Plain stores and bursts

Version 0.2.0, on machines with a round trip of 1.2 ms. One run of 15 s each, in ms. Each cell has the protected figure, and then that with `--epoch fixed:25ms`.

| | | All requests | Median server | Worst server |
|---|---|---|---|---|
| `--matcher-flags=--stores=plain` | p50 | 4.5, 21.8 | 4.5, 21.5 | 6.4, 26.1 |
| | p99 | 9.6, 36.2 | 7.2, 34.3 | 21.8, 39.4 |
| All burst to 4x for 200 ms, three times | p99 | 15.6, 77.8 | 14.4, 72.2 | 82.9, 119 |
| | Worst second's p99 | | 18.3, 87.0 | 103, 141 |

The worst server misses both targets, which are a fifth and a quarter of the figure with fixed epochs. In the bursts, 18 servers had a
worst second of 13 to 23 ms. The other two had 49 and 103 ms, each in one burst of the three.

### Thirty minutes at peak

Version 0.3.0, on machines with a round trip of 1.8 to 2.1 ms: 900 million requests, with no fault injected. No term changed.

| ms | All requests | Median server | Worst server |
|---|---|---|---|
| p50 | 5.8 | 5.9 | 7.2 |
| p99 | 13.3 | 12.3 | 17.4 |
| p99.9 | 20.7 | 20.2 | 39.4 |
| Longest wait | 972 | 509 | 972 |

The network stalled at about a dozen moments. At two of them, plain TCP probes to the standby host took 0.7 and 1.0 s. Three workloads then
dropped their standby, took a spare, and had moved back 15 s later. The standby host used 4.4 cores, over the target of 4, and `ccr host` 2.4 of them.
A few other light programs ran on the machines in the last minute.

| Own memory, without guests' pages | At the start | At the end |
|---|---|---|
| One primary's host, with its witness | 25 MiB | 43 MiB |
| The standby host, beside 20.3 GiB of copies | 84 MiB | 112 MiB |
| One gateway | 10 MiB | 25 MiB |

### What one machine carries

Version 0.2.0, on another set of machines, with 256 MiB resident, where each matcher dirties 356 MB/s. One standby host of 8 cores, with ten gateways
and 20 machines for the primaries:

| Guests | p50, ms | p99, ms: all, worst server | Cores: the machine, `ccr host` alone | Received |
|---|---|---|---|---|
| 20 | 3.6 | 5.5, 6.8 | 3.1, 1.6 | 0.8 Gbit/s |
| 40 | 5.4 | 9.5, 52 | 4.4, 2.5 | 1.6 Gbit/s |
| 60 | 7.8 | 18.7, 56 | 6.0, 3.8 | 2.3 Gbit/s |
| 80 | 8.7 | 24.6, 77 | 6.1, 4.2 | 3.1 Gbit/s |

It kept up with all 80, at the price of longer epochs, and more would hardly have fitted its 32 GiB. The other machines were busier too, with
up to four primaries on 4 cores, so not all of the added wait is the standby's.

One gateway of 8 cores, which also ran all the clients:

| Requests a second | p50, ms | p99, ms | Cores: `ccr gateway`, the clients, the machine |
|---|---|---|---|
| 250,000 | 3.8 | 6.3 | 1.9, 2.3, 5.0 |
| The same, while plain TCP to the standby host stalled for up to 209 ms | 4.2 | 295 | 1.8, 2.4, 5.0 |
| 375,000 | 4.8 | 14.0 | 2.4, 2.9, 6.8 |
| 500,000 | 8.1 | 43 | 2.5, 3.2, 7.0 |

It answered at the full rate each time. In the last two rows the machine was short of cores, and the clients sent late by a p99 of 5 and 21 ms.

## The spike

400 matchers in 20 racks, on version 0.1.0 (commit 194d88b). Each got 25,000 checked requests a second from 200 sessions, for 50 s: 10 million a second in all. Clients ran on their
gateway's machine. The tunnels within each rack and to etcd were kept in use, since an idle one delays its next packet.

| Order to reply | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| All 20 racks | 5.1 ms | 19.2 ms | 56 ms | 162 ms |
| The first rack, with the others idle (20 s) | 4.7 ms | 17.2 ms | 26 ms | 62 ms |

The fleet's p99 is 1.12 times the one rack's. That ratio is rough: the same rack had 11.1 ms during the fleet's run, and a rack on
other machines had 11.4 to 12.3 ms, against which it is 1.6. The p99 of each rack, in ms:

| 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 11 | 23 | 20 | 15 | 15 | 18 | 17 | 13 | 29 | 16 | 19 | 18 | 19 | 29 | 14 | 17 | 25 | 25 | 18 | 18 |

| Machines | Cores each | In use: median, most | Received |
|---|---|---|---|
| 420 primary hosts, 20 of them spare | 2 | 0.97, 1.26 | 0.08 Gbit/s |
| 22 standby hosts, 2 of them spare | 8 | 3.2, 3.7 | 0.74 Gbit/s, for 50 Gbit/s dirtied |
| 80 gateways, each with 5 clients | 8 | 3.7, 4.7 | 0.24 Gbit/s |
| 3 etcd members | 8 | 1.0, 1.2 | 0.004 Gbit/s |

Those cores are as each machine's kernel counts them, tunnels included. Measured from outside, with the hypervisor's work, the median
machine used 77% of its cores and the busiest 90%. `ccr status` took 0.19 s, and 0.29 s at most.

## Faults under that load

In one run of 260 s on version 0.1.0, every answer was right, no connection dropped, and all 400 returned to `protected` unaided. Each cell has the
least, the median and the most over the workloads.

| Fault | Workloads | Longest wait, ms | Protected after, s |
|---|---|---|---|
| 20 random primary hosts killed | 20 lost their primary | 77, 90, 135 | 5, 15, 26 |
| | 20 lost their witness | 74, 95, 126 | 5, 8, 19 |
| | The other 360 | 16, 78, 138 | |
| etcd's leader killed | All 400 | 11, 37, 139 | |
| 5 primary hosts lose power | 5 lost their primary | 244, 254, 275 | 6, 7, 8 |
| | 5 lost their witness | 543, 547, 562 | 7, 8, 10 |
| | The other 390 | 15, 64, 137 | |
| A standby host cut off for 15 s | Its 20 | 522, 535, 549 | 10, 12, 17 |
| | The other 380 | 24, 76, 152 | |
| A standby host destroyed | Its 20 | 520, 546, **4,143** | 9, 11, 20 |
| | The other 380 | 20, 79, **4,349** | |

The log that would confirm the leader's death was not collected. In three racks, where it was, the longest wait was 105 ms.

The waits of 4 s miss the target. They began 57 s after the fault, for the 23 workloads of one standby host that had taken three more
than its rack's. Their cause was not found. Placement now waits for a busy spare instead. In three racks with that rule, the 20
standbys all went to the two spares within 7 to 21 s, and clients waited 583 ms at most, and 134 ms in the other racks.

### Losing all power

Power went from every host and etcd member under full load, dropping their unsynced writes, and came back within 13 s.

| Size | How | Result | Pause |
|---|---|---|---|
| 1 rack | All primary hosts at once, and then the rest. Gateways killed too. | Nothing lost | 24 to 30 s |
| 3 racks | etcd first, and then the hosts over several seconds | Nothing lost | 14 to 22 s |

Those runs were on version 0.1.0, and a power cut of 20 racks has not been repeated on version 0.2.0. [Deployment](../docs/deployment.md#a-rack) says what a
power cut can lose.

Clients that lose their gateway recover by FIX resend, so the matcher's `--history` must hold the whole backlog. The first row used
384 MiB. With 64 MiB, 4 of 20 matchers had overwritten reports before they were asked for.

## All 16 GiB resident

One matcher with 16 GiB of a 17 GiB region filled, under the same load, with each role on a machine of 8 cores and 32 GiB.

| | |
|---|---|
| Order to reply | p50 4.0 ms, p99 9.2 ms |
| Longest wait when the primary is killed, and when it is cut off | 50 ms, 231 ms |
| From the kill until `protected`, with a full resync | 37 s, with a p99 of 8.2 ms meanwhile |
| Moving back: the resync onto the old copy, and the longest wait | 11 s, 72 ms |

## 1,000 hosts on one machine

`bench/many-hosts`, on a busy 32-core virtual machine, with 40 gateways.

| Workloads | etcd: requests a second, cores | Sockets: etcd's, ccr's | Cores: hosts, gateways | `ccr status` |
|---|---|---|---|---|
| 0 | 990, 2.6 | 1,170, 4,290 | 0.5, 0.1 | 0.09 s |
| 100 | 990, 2.7 | 1,350, 6,380 | 2.9, 0.2 | 0.16 s |
| 200 | 1,220, 2.6 | 1,540, 8,510 | 5.0, 0.4 | 0.25 s |
| 400 | 1,360, 2.6 | 1,970, 12,880 | 8.7, 0.6 | 0.55 s, and 0.72 s at most |

Each idle workload added 21 sockets, and a standby now keeps two more links to its witness. The table's cores are those of version 0.1.0. On version 0.2.0 an idle workload takes 0.84% to 0.96% of
a core over all its roles, in three runs of 20 under `ccr up` on a quiet machine. Nearly all of that is heartbeats.

## One rack, early in 0.4.0

Order to reply, in ms, for five pairs of runs in which the versions took turns. The ratio is of the runs' medians.

| | 0.3.2, declared stores | 0.4.0, plain stores | Ratio | 0.4.0, `--epoch fixed:25ms` |
|---|---|---|---|---|
| Steady, median server: p50 | 16, 11, 11, 10, 13 | 14, 12, 12, 10, 11 | 1.06 | 32 |
| Steady, median server: p99 | 35, 27, 22, 22, 27 | 32, 28, 27, 28, 31 | 1.04 | 52 |
| Steady, worst server: p99 | 344, 104, 126, 59, 58 | **137, 197, 34, 97, 38** | 0.93 | 93 |
| Bursts, median server: p99 | 483, 170, 108, 133, 155 | 250, 108, 92, 106, 66 | 0.69 | 190 |
| Bursts, worst server: p99 | 746, 234, 225, 364, 315 | **287, 278, 137, 260, 143** | 0.82 | 236 |
| Two bare round trips, median path: p50 | 11, 8, 7, 7, 8 | 11, 9, 9, 8, 7 | 1.13 | 10 |
| Two bare round trips, median path: p99 | 24, 18, 14, 14, 18 | 27, 20, 17, 15, 16 | 0.96 | 20 |
| Two bare round trips, worst path: p99 | 70, 30, 49, 35, 26 | 48, 60, 23, 53, 24 | 1.37 | 50 |

**The targets are missed.** The worst server's p99 should be half of 0.3.2's or, when steady, within 1.2 times that of the bare round trips.
It is 1.5 to 3.3 times the worst path's. The median server has 1.2 to 1.9 times its own path's.

These machines were slow and uneven, and the worst server's figure mostly follows the worst machine. On a set with half the round trip,
0.3.2's worst server had 10 to 31 ms. `ccr status` gives the median server's steady wait, at the p50:

| Network, between gateway and primary | Guest | Replicas |
|---|---|---|
| 3.6 to 6.6 ms | 0.3 to 0.7 ms | 4.6 to 7.7 ms |

The standby received 0.8 to 2.1 Gbit/s when steady, and its machine used 4.1 to 4.7 cores, tunnel included. A primary's machine used about 2.5, since it polls.
In one of the five runs, five workloads were `unprotected` at times, because a link seemed full. On 0.3.2, 11 to 16 were in every run.

### A primary killed in a burst

One run, with one host killed 100 ms into a burst. No connection dropped.

| Workloads | Longest wait, ms | Protected after, s |
|---|---|---|
| The one that lost its primary | 322 | 4.2 |
| The one that lost its witness | 404 | 3.6 |
| The other 18: least, median, most | 101, 164, 287 | |

### Method

| | |
|---|---|
| Version | 0.4.0 as of commit aa87669. Both versions had its load client, with `--spin=no`. |
| Machines | Virtual (AMD EPYC), joined by tunnels that use their cores, with an MTU of 60,000. No link was shaped, and `--uplink` was not given. |
| Their quality | Processors differ by up to a factor of two. These were picked from 43 for little stolen time, yet in each run the hypervisor took 0.5 to 1.9 cores from the worst. |
| Primaries | 20 machines of 4 cores, each with a neighbour's witness, and one spare |
| The rest | One standby host of 8 cores, four gateways of 8 cores that also ran the clients, and three etcd members on one machine |
| Guests | Matchers with regions of 16 GiB, scaled down to 256 MiB resident |
| Load | 25,000 requests a second each, from 200 sessions, open loop. After 5 s of warm-up, 15 s steady, then 15 s in which all burst to 4x for 200 ms, three times. |
| Bare round trips | TCP from each client's machine through its primary's to the standby's and back, in Python, 50 times a second (100 in the first pair), beside the steady load |
| Checks | Each run had new seeds and a new cluster. Every answer was right, `ccr verify` found the copies equal, and only the kill changed a term. |

## Version 0.4.0

Times are in ms.

### 400 matchers

One run of each kind, at 10 million requests a second. Two racks also ran alone.

| p99 | Steady | All bursting at once |
|---|---|---|
| All requests | **754** | **3,768** |
| Each server: least, median, most | 11, 23, 14,680 | 26, 100, 13,110 |
| Each rack: least, median, most | 26, 50, 2,064 | 99, 135, 9,568 |
| Two racks, each alone | 81, 80 | 130, 166 |
| The same two, in the fleet | 44, 57 | 137, 117 |
| Two bare round trips: median path, worst | 12, 126 | 16, 134 |

**The fleet misses its target of 1.25 times one rack's p99,** though those two racks meet it. One rack's standby lost 2.7 of its 8 cores to the hypervisor, and took only
about 4 MB/s from each guest. That rack ran seconds behind under every load, with waits of up to 34 s, and status called it `unprotected` or `holding`. No other server waited a second here.

#### Faults

The first two faults leave that rack out. Cells have the least, median and most.

| Fault | Workloads | Longest wait, ms | Median time to `protected`, s |
|---|---|---|---|
| A primary host killed in each rack, 100 ms into a burst | 19 lost their primary | 200, 297, 446 | 3.6 |
| | 19 lost their witness | 173, 317, **1,081** | 3.9 |
| | The other 342 | 26, 89, **9,319** | |
| A standby host destroyed | Its 20 | 536, 561, 696 | 13 |
| | The other 360 | 23, 56, **3,799** | |
| All 441 hosts lose power for 5 to 9 s | All 400 | 33,000, 50,000, 112,000 | |

Nothing was lost: every answer was right, and at the end `ccr verify` found all copies equal. But one of the 80,000 sessions was logged out after the power cut, so its
matcher's client did not finish its checks. The gateway had starved it. The fix for that has not been run at this scale.

**Three workloads outside that rack missed the pause of a second.** Two had lost 0.7 to 0.9 of their machine's 2 cores to the hypervisor. The third waited half a second to drop its witness, and then for its backlog.
After the power cut, the load on etcd kept restores from starting for 20 s. Primaries ran again 31 to 60 s after the cut. [The journal](scale.md#400-matchers-on-040) traces these.

| Machines | Cores each | In use when steady: median, most | Received, Gbit/s |
|---|---|---|---|
| 420 primary hosts, 20 of them spare | 2 | 1.1, 1.3 | 0.08 |
| 22 standby hosts, 2 of them spare, with `--uplink 2.5Gbit` | 8 | 3.8, 4.2 | 0.94 |
| 80 gateways, each with 5 clients | 8 | 4.2, 5.1 | 0.23 |
| 3 etcd members | 4 | 1.6, 1.6 | 0.004 |

### One rack on 0.4.0

Four rounds in which the versions took turns, with primaries of 4 cores.

| | 0.3.2, declared stores | 0.4.0, plain stores, `--uplink 2.5Gbit` |
|---|---|---|
| Steady, median server: p99 | 178, 26, 24, 26 | 23, 23, 42, 25 |
| Steady, worst server: p99 | 274, 83, 50, 33 | **45, 143, 62, 35** |
| Bursts, median server: p99 | 149, 98, 57, 91 | 97, 106, 91, 151 |
| Bursts, worst server: p99 | 213, 201, 160, 172 | **199, 295, 135, 193** |
| Two bare round trips, worst path: p99 | 60, 40, 21, 21 | 28, 57, 40, 25 |

**The targets are missed.** The worst server's p99 should be half of 0.3.2's or, when steady, within 1.2 times that of the bare round trips. It is 0.8 times
0.3.2's when steady and 1.05 times in bursts, and 1.4 to 2.5 times the worst path's. Without `--uplink`, that commit [did worse](noisy-links.md), and the fix has not been timed.

### Method

| | |
|---|---|
| Version | 0.4.0 as of commit ed2c3d6 for the fleet, and ff02179 for the rack. All runs had 0.4.0's load client, with `--spin=no`. |
| Machines | Virtual (AMD EPYC), joined by tunnels that use their cores, with an MTU of 60,000. Processors differ by up to a factor of two. No link was shaped. The fleet's tunnels were kept in use, since an idle one delays its next packet. |
| Guests | Matchers with regions of 16 GiB, scaled down to 256 MiB resident |
| Load | 25,000 requests a second each, from 200 sessions, open loop. After 5 s of warm-up, 12 s steady, then 12 s with three bursts to 4x for 200 ms. The rack's phases took 9 s. |
| Bare round trips | TCP from each client's machine through its primary's to the standby's and back, in Python, 50 times a second, beside the load |

## One rack on 0.5.0

One rack of twenty matchers ran on 30 virtual machines, laid out as in [Deploying a fleet](../docs/deployment.md). Every answer was right, no connection was lost, and `ccr verify` found all copies equal.
The machines were slow and uneven, and the worst server's figure mostly follows the worst machine.

### Steady load and bursts

The versions took turns on the same machines, for three rounds. Times are p99s in ms, one for each round.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Steady: median server | 36, 24, 45 | 30, 39, 21 |
| Steady: worst server | 145, 122, 102 | 71, 84, 83 |
| Bursts: median server | 565, 55, 157 | 36, 53, 48 |
| **Bursts: worst server** | **664, 109, 258** | **61, 99, 124** |
| Two bare round trips in bursts: worst path | 53, 32, 89 | 19, 33, 28 |
| Cores stolen in bursts: from the standby | 2.4, 0.5, 2.2 | 0.0, 0.0, 0.5 |
| From the worst primary | 0.9, 1.1, 2.0 | 1.3, 1.6, 1.8 |
| Least time `protected` in a phase | 78%, 83%, 91% | 100%, 100%, 99.93% |

**The target, half of 0.4.0's worst server in bursts, is missed.** 0.4.0's first and third rounds met a standby that had lost two cores, and such a standby slows this version too. With like machines the ratio is about 0.9.
The worst primaries lose a third of their cores. On other sets of machines, that and a witness's late answers kept some workloads under 99.9% `protected`.

### Faults

The longest wait of any client, in ms, for each time that the fault was caused.

| Fault | Workloads | Longest wait | Target | Bare trips, worst p99 | Cores stolen: standby; worst primary |
|---|---|---|---|---|---|
| A primary's host is killed, 100 ms into a burst | That lost its primary | 126, 198 | 300 | 22, 39 | 0.5, 1.2; 1.1, 1.3 |
| | That lost its witness | 62, 77 | 300 | | |
| | The others | 95, 161 | 300 | | |
| It falls silent then | That lost its primary | **336, 329** | 300 | 35, 37 | 0.3, 0.5; 1.8, 1.2 |
| | That lost its witness | 99, 118 | 300 | | |
| | The others | 104, 150 | 300 | | |
| The standby's machine is destroyed | All: median; worst | **559; 598** | 100 | 27 | Not known; 1.6 |
| All hosts lose power for 5.7 s | All, from when the hosts start again | 4,800 | 15,000 | 62 | Not known |

A machine that loses CPU time gets [200 ms of silence](../docs/rules.md#when-ccr-acts), and the burst's backlog takes the rest. The destroyed machine [passed for a full link](bugs/bug-431-machine-stops-receiving-first.md). The fix for that has run only in the simulator, where the pause is under 110 ms. With three matchers, a standby that only froze cost 79 to 88 ms.
All were `protected` again within 4 s of a primary's death, 16 s of the standby's, and 21 s of the power's return.

Give a primary four cores. With two, a burst fills them, and the median server's p99 was mostly 54 to 86 ms. [The journal](rack-on-separate-machines.md) has those runs, and each miss's cause.

### Method

| | |
|---|---|
| Versions | Commits 9460a18 and a0692be, both under the later one's load client, with `--spin=no`. 0.4.0's `protected` is sampled twice a second. |
| Machines | Virtual, joined by tunnels that use their cores, with round trips of 1 to 2.5 ms and an MTU of 60,000. Processors differ by up to a factor of two. No link was shaped. |
| Cores | 4 for each of 21 primary hosts, 8 for the standby host and its spare, with `--uplink 2.5Gbit`, 8 for each of four gateways with their clients, and 2 for each etcd member |
| Guests | Matchers with regions of 16 GiB, scaled down to 256 MiB resident |
| Load | 25,000 requests a second each, from 200 sessions, open loop. After 5 s of warm-up, 12 s steady, then 12 s with three bursts to 4x for 200 ms. |
| Bare round trips | TCP from each client's machine through its primary's to the standby's and back, in Python, 50 times a second, beside the load |

[The steps](../bench/harness/fleet/README.md) work on any set of machines.

## Many small workloads on 0.5.0, and soon after

`bench/many-hosts` ran these on one virtual machine with 32 AMD EPYC cores, with under 1% of its time stolen. The guests are `ccr-kv`, the disks tmpfs, and each client asks twice a second and checks every answer.
Unless a row says otherwise, 200 workloads, twelve hosts, two gateways and etcd shared eight cores. Each figure is one run.

| Case | Arguments | Result | Target |
|---|---|---|---|
| An idle workload, over all hosts and gateways | `idle --primary host0` | 0.297% of a core. etcd takes 0.22 core, of which 0.16 needs no call. | 0.3% |
| `ccr status` | `report` | 0.25 s | |
| The host of all 200 primaries is killed | `kill --primary host0` | Longest wait 0.79 and 0.83 s in two runs. All were `protected` again after 12 s. | 1 s |
| All hosts of 400 are killed and started, on 32 cores | `restart --workloads 400` | Longest wait 5.6 s | 10 s |
| 400 are created on 420 hosts, on 32 cores | `idle report stall-etcd elect --hosts 420 --racks 20 --workloads 400` | None failed, in three runs. In the last, etcd took 0.41 core, and `ccr status` 0.45 s | None fails |
| Twenty dense guests are created on one standby, on 32 cores | `bench/rack --guests 0 --writers 20:records` | Each waited its turn | None fails |
| 2,000 on 51 hosts, on 32 cores | `idle report --hosts 51 --racks 3 --workloads 2000` | All `protected`, at 0.27% of a core each. etcd took **1.2 cores**, and `ccr status` **1.03 s** | 0.5 core and 1 s: **missed** |
| etcd stalls for 5 s, or changes its leader, under those | `stall-etcd elect` | Longest wait 50 ms, and no copy moved | Unnoticed |
| 400 standbys stall together, on 32 cores | `bench/stall-together` | Longest wait 0.55 s. etcd got 381 calls a second, against 199 before. With repeated stalls it got 751, and 33 copies moved | No flood |
| 2,000 are created on 1,000 hosts, on 32 cores | `idle --hosts 1000 --racks 25 --gateways 1 --workloads 2000 --parallel 24` | Each became `protected`, in 122 s. At rest they took 30 cores, 31,000 threads and 25 GB. | |
| `ccr status` of those | `report` | **The machine ran out of cores, and then of threads.** There was no answer in 60 s, and [the fleet had not recovered](crowds.md#1000-hosts-on-one-machine) when the run ended. | 1 s: **missed** |

`ccr status` asked all hosts at once in these runs, and now asks 32 at a time. These ran later, on twelve cores of a busy machine, with `--like-a-fleet --hosts 420 --racks 20`:

| Case | Arguments | Result | Target |
|---|---|---|---|
| `ccr status` | `report --workloads 400` | 0.52 s | 1 s |
| All hosts are killed and started | `restart --workloads 120 --etcd-cores 4` | All were served 7.8 s after the last start. etcd took 36 core-seconds, and had no election | 15 s; under two cores: **missed** |
| A standby host is killed | `kill-standby --workloads 120 --etcd-cores 4` | Longest wait 24 ms | 100 ms |

## Many small workloads before 0.6.0

`bench/many-hosts --like-a-fleet` runs hosts as processes. The guests are `ccr-kv` with 16 MiB, and each client checks every answer. Each row is one run, and etcd's cores are the sum of three members.

| Arguments | Cores | Result |
|---|--:|---|
| `report --hosts 110 --racks 10 --workloads 2000` | 12 | All were created in 86 s. `ccr status --json` took 0.82 s as the median of five, and 1.04 at most |
| `idle kill-in-each-rack restart kill-standby --hosts 440 --racks 20 --workloads 400` | 32, all busy in the power cut | At rest the hosts took 7.4 cores and etcd 0.56. The longest wait was 0.08 s for a death in each rack, and 0.06 s for a standby host's. All served 19 s after a power cut, for which etcd took 5.2 cores |
