# Where the rack's time goes

## The question for separate machines

On one machine all roles share 32 cores and one disk, so its figures mostly show that crowd. Users give each primary a machine.
Only separate machines can say which stage a reply waits for there, why the slowest server is slowest, and at what rate a rack gives out.
The smallest cluster that answers is one rack: 21 primary hosts of 4 cores, a standby host and its spare of 8, four machines of 8 for gateways and clients, and three of 2 for etcd.

## Before the speed work

Commit 1b761493 with the timers of b0d0de5e, through gateways, since those machines carry no moving address. Twenty matchers had 1 GiB resident, and 25,000 requests a second each, with bursts of four times that.
The brief's 16 GiB would not fit the largest standby machine, which had 32. Each column is one run. Every answer was right, every workload was `protected` throughout, and all copies were equal.
`bench/fleet report` and `bench/rack` print these figures. Cells have the ms of the server at half / 90% / the last.

| Phase | A minute with bursts: typical | Its slowest 1% | Steady: typical | Its slowest 1% |
|---|---|---|---|---|
| **Order to reply** | 10.5 / 12.4 / 13.4 | **53 / 67 / 81** | 9.9 / 11.6 / 12.0 | 22 / 26 / 44 |
| **The limit** (half / last) | 7.4 / 8.8 | **19 / 24** | 7.1 / 8.4 | 15 / 27 |
| Gateway's read to release | 10.2 / 12.3 / 13.3 | 45 / 51 / 53 | 9.7 / 11.3 / 12.3 | 21 / 29 / 41 |
| Primary's read to entry | 0.7 / 1.0 / 1.2 | 12 / 16 / 21 | 0.6 / 1.0 / 1.3 | 2.4 / 5.4 / 10 |
| Entry to release | 4.6 / 5.1 / 5.6 | 14 / 18 / 22 | 4.6 / 5.6 / 6.1 | 12 / 18 / 25 |
| Entry to the standby's answer, the last for 87% of input | 4.1 / 5.1 / 5.6 | 14 / 18 / 21 | 4.1 / 5.6 / 5.6 | 12 / 13 / 21 |
| The far witness's, last for 13% | 2.6 / 3.3 / 4.6 | 6.7 / 9.2 / 12 | 2.6 / 3.8 / 4.6 | 6.4 / 13 / 23 |
| The home witness's, last for under 1% | 0.8 / 1.0 / 1.4 | 3.3 / 4.6 / 6.7 | 0.8 / 1.4 / 1.7 | 3.1 / 6.1 / 14 |
| Longest wait in a typical burst | | 46 / 53 / 58 | | |

**The limit** is what a reply cannot avoid: a round trip from the client's machine to the primary's, with one to the standby's inside it. `bench/fleet probe` times that with no ccr, on the same machines and beside the load.
It is in Python, so it is somewhat high. No replication gave no limit here: with a packet for each request, it overran the machines' tunnels, and 18 of its 20 clients timed out.

| Machines, in the minute | Cores busy | Of those, in user space | Stolen, at worst | Sending | Disk busy | Idle |
|---|---|---|---|---|---|---|
| The median primary, of 4 cores | 2.7, with polling | 0.8 | 0.47 | 0.15 Gbit/s | 30%, at 28 MB/s | 32% |
| The standby, of 8 | 4.0 | 1.8 | 0.49 | 0.03 Gbit/s | 1% | 51% |
| The median gateway with five clients, of 8 | 4.9 | 0.9 | 0.98 | 0.21 Gbit/s | 0 | 39% |

The kernel's share has the tunnels' work. A typical reply spends 7% of its time with the guest and the coder, 44% waiting for the replicas, and the other half between the client, the gateway and the primary.

**Why the last were last.**

- In bursts, the worst server's time was not in ccr's stages: 81 ms at the client, and 41 from the gateway's read. Its client shared a machine that already had 6.9 of 8 cores busy at 70,000 requests a second. The next two had a core stolen from that machine, or a third of one from their primary.
- When steady, the worst had 0.6 core stolen from its primary. The second had its far witness on that same machine.
- The standby answers on receipt, yet 1.5 ms after a witness that must sync. Twenty streams meet in its one tunnel.

### Pushed further

| Requests a second, each | Answered | p99, ms | What binds |
|---|---|---|---|
| 70,000 | All | 42 / 69 / 283 | The gateways' machines are at 6.9 of 8 cores |
| 120,000 | 102,000 | 13,000 and growing | The standby's link: each workload sends 14.8 MB/s, its share of `--uplink 2.5Gbit` |

That flag was my mistake. I took it from the earlier rack, and it is a tenth of the brief's link, so it also bound the bursts above. The overload did show the guests throttled evenly, to between 101,000 and 106,000, with no failover and no wrong answer.

### On one machine

`bench/rack` on 32 quiet EPYC cores, with the worst server's p99 in ms. The short rows have 256 MiB and 6 s. "By address" is 1c54a009, whose hosts still shared two namespaces.

| | 59e814cd, through gateways | By address | The limit: `--floor` |
|---|---|---|---|
| A minute with bursts, 1 GiB | 143 | 606, and not `protected` | |
| Bursts | 100, 164, 291 | 311, 324, 471; two not `protected` | 45, 63 |
| Steady | 23, 24, 26 | 35, 36, 45 | 1.5, 2.0 |
| Steady, witnesses on tmpfs | 20 | 16 | |
| Steady cores: sockets and hosts; guests; standby; client | 8.9; 2.7; 0.9; 8.8 | 14.0; 3.2; 1.5; 8.6 | 10.7 in all; 10.7 |
| Epochs a second, each | 160 | 430 to 610 | |

So the address began two to four times worse than gateways. With three guests it had looked better. Reading each request as it comes costs 28 µs of a host's time, and forty logs at 500 epochs a second overload the one disk.
Here the machine is busy, so each request must cost less. On separate machines they mostly wait for the network.

## After the first speed work

### On one machine

400d2d96 by address, with [its rhythm](rhythm.md) and [split lines](split-lines.md): two runs of a minute with bursts and 1 GiB, on 32 EPYC cores. [Performance](../docs/performance.md) has the other rows.

| Phase | The good run: typical | Its slowest 1% | The bad run: typical | Its slowest 1% |
|---|---|---|---|---|
| **Order to reply** | 9.0 / 9.1 / 9.1 | **112 / 122 / 139** | 13 / 13 / 13 | **942 / 1,540 / 1,851** |
| Read to release | 4.6 | 66 / 82 / 98 | 5.6 | 107 / 148 / 180 |
| Read to entry | 2.3 | 57 / 61 / 90 | 2.8 | 74 / 82 / 98 |
| Entry to release | 2.0 | 21 / 21 / 23 | 2.6 | 27 / 33 / 45 |
| The home witness's answer, last for 53 and 65% | 1.7 | 14 / 18 / 18 | 2.0 | 25 / 33 / 45 |
| The far witness's, last for 41 and 29% | 1.8 | 16 / 18 / 21 | 2.3 | 23 / 29 / 33 |
| The standby's, last for 6 and 7% | 0.5 | 10 / 12 / 13 | 0.6 | 9 / 12 / 14 |

The limit is no replication, whose worst server has 53 in a short run with one burst. The good run is 2.6 times that. It kept 24 of the 32 cores busy on average: 10.8 for hosts, 9.2 for the client, 3.2 for guests and 1.1 for the standby.

**What stands in the way.** In a burst, input waits for its guest three times as long as for the replicas, and the guests wait for cores. The client, the sockets and the guest take [17.6 µs a request](rhythm.md), where the machine has 14.5. The servers are close together, so no tail is to be spread: each request must cost less, above all in the kernel's TCP.
Half of a typical reply's time is outside the primary's stages, mostly in its socket, until the next read.

[fewer-packets.md](fewer-packets.md) has a later profile, with the cores by role and the roofline.

The bad run is not traced. The stages are medians over the run's samples, so they hide a stall of a few seconds. Workloads were `holding` for part of it, and 59e814cd also had one bad minute of two, so I suspected the one disk. [It was](the-bad-minute.md), though that does not explain the `holding`.

### On separate machines

91c30df4 ran on a fresh set of the same size, through gateways, with `--uplink 25Gbit`. This set was far noisier, so it cannot be compared with the first: up to 1.9 of a primary's 4 cores were stolen, 2.2 of a gateway's 8, and 1.4 of the standby's. Every answer was right, and no connection was lost.

| A minute with bursts | Typical | Slowest 1% |
|---|---|---|
| **Order to reply** | 17 / 30 / 65 | **737 / 934 / 1,311** |
| **The limit** (half / last) | 10 / 21 | 37 / 116 |
| Primary's read to entry | 1.4 / 2.3 / 15 | 12 / 74 / 393 |
| Entry to release | 5.1 / 11 / 12 | 21 / 53 / 82 |
| Longest wait in a typical burst | | 64 / 108 / 153 |

- **One burst of twelve made the p99.** In it all twenty servers waited 0.93 s or more, while no bare round trip took over 250 ms. The workload that I looked at sent the standby under 3 MB/s meanwhile, a fifth of what it can. Its guest was held back, and its input waited for that. I suspect that the shares of the link fell too far after a short stall. [They had](stalls-and-shares.md).
- **The run fails its check of `protected`:** the median workload was so for 96% of it, mostly for a link that "is full, or that host stalls". Two primaries changed hosts; the one whose log I read was a switchover.
- **At 120,000 requests a second** the median workload answered 91,000, and the standby's machine took in 2.1 Gbit/s. The first set gave out there too, so my flag may have been at the tunnels' own limit.
- A primary's host that was killed in a burst cost its clients 359 ms. The standby's cost a median of 193 and at worst 979, against a target of 100.

[Fewer packets](fewer-packets.md) has a later burst on one machine, and [twenty racks](twenty-racks.md) the same table for 400 servers.
