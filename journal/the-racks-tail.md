# The rack's tail on separate machines

## The questions

On one machine all roles share the cores and the disk, so no host can be slower than the rest. Only separate machines can say:

1. where a reply's time goes at full size, and why the worst server is worst;
2. what one starved host or slow disk costs, and whether ccr gets away from it;
3. at what rate a rack gives out, and what a kill costs then;
4. what a guest with all of its 16 GiB resident changes.

The smallest cluster that answers is one rack: 22 primary hosts of 4 cores, a standby host and its spare of 8, four machines of 8 for gateways and clients, and three of 2 for etcd. Both versions run on the same machines, in turn.

## Method

[`bench/fleet`](../bench/harness/fleet/README.md), through gateways, since those machines carry no moving address. Twenty matchers had 1,200 MiB resident, which filled 25 of the standby's 32 GiB. Each took 25,000 requests a second, and four times that for 200 ms in every 5 s.
The machines are virtual, and their network is tunnels that use their cores. The hypervisor took up to half of some machines' CPU, and which ones changed from minute to minute. **That noise exceeds any difference between the versions.**

**The limit** is two bare round trips in a row, from the client's machine to the primary's and on to the standby's, timed beside the load.

## Where the time goes

One minute each, on two sets of machines. Cells have the ms of the server at half / 90% / the last.

| Phase | Before (fcc7bf55): typical | Its slowest 1% | After (bcc4906e): typical | Its slowest 1% |
|---|---|---|---|---|
| **Order to reply** | 13 / 27 / 56 | **83 / 126 / 182** | 10 / 30 / 57 | **59 / 266 / 397** |
| **The limit** (half / last) | 8.6 / 18 | **30 / 50** | 5.5 / 19 | **17 / 60** |
| Gateway's read to release | 13 / 29 / 45 | 74 / 98 / 148 | 10 / 27 / 49 | 45 / 115 / 164 |
| Primary's read to entry | 0.7 / 2.0 / 11 | 23 / 31 / 66 | 0.8 / 2.0 / 9.2 | 8.2 / 29 / 90 |
| Entry to release | 6.7 / 18 / 23 | 37 / 49 / 82 | 3.8 / 9.2 / 12 | 13 / 61 / 90 |
| The standby's answer, last for 71 and 14% | 6.1 / 7.7 / 12 | 37 / 41 / 43 | 1.9 / 2.8 / 5.1 | 6.7 / 10 / 31 |
| The far witness's, last for 20 and 65% | 3.1 / 9.2 / 23 | 8.2 / 29 / 82 | 3.6 / 5.6 / 10 | 10 / 25 / 82 |
| The home witness's, last for 9 and 21% | 1.0 / 6.7 / 18 | 5.1 / 18 / 74 | 1.5 / 3.1 / 10 | 6.1 / 14 / 82 |

| Machines, after | Cores busy | Of those, in user space | Stolen, at worst | Sending | Disk busy | Waiting |
|---|---|---|---|---|---|---|
| The median primary, of 4 cores | 2.3, with polling | 0.7 | 1.3 | 0.17 Gbit/s | 32%, at 28 MB/s | 40% |
| The standby, of 8 | 3.1 | 1.2 | 0.2 | 0.02 Gbit/s | 1% | 58% |
| The median gateway with five clients, of 8 | 6.5 | 1.2 | 2.7 | 0.21 Gbit/s | 0 | 13% |

A typical reply spends 8% of its time with the guest and the coder, 37% waiting for the replicas, and the rest in the tunnels and the gateway.

**Why the last were last.** Before, the worst server's primary lost 1.5 of its 4 cores for the whole minute, beside two idle spares. The third worst had its far witness there. The standby's host lost 1.7 of 8, and so set everybody's pace. That led to [the rules for late replicas and stolen primaries](late-replicas.md).
After, the worst and the third worst had primaries that lost 1.3 cores, and the worst a gateway that lost 2.7. Both primaries asked to move, and were refused for two minutes: [bug 16800](bugs/bug-16800-a-passing-primary-shuts-the-way.md).

## The versions in turn

The same machines ran these minutes in this order, with new seeds for each pair. Every answer was right. Each run failed its check of 99.9% `protected`.

| Version | p99: median server | Worst | The limit's worst | Stolen from the standby, cores | Late replicas tried; given up |
|---|--:|--:|--:|--:|--:|
| bcc4906e | 169 | 3,310 | 99 | 2.4, and 1.1 from its spare | 49; 26 |
| 943205bf | 95 | 1,556 | 81 | 0.05 | |
| bcc4906e | 92 | 190 | 65 | 0.08 | 21; 12 |
| 943205bf | 105 | 471 | 68 | 0.4 | |
| bcc4906e | 61 | 397 | 60 | 0.2 | 31; 23 |
| 943205bf | 115 | 287 | 62 | 0.1 | |
| With bug 16800's fix | 109 | 393 | 70 | 0.3 | 25; 13 |
| With bug 16800's fix | 138 | 541 | 141 | 1.5 | 23; 8 |

The counts are of each cluster's whole life, which had further loads in the first and the fifth row.
**The tail is not gone.** And about half of the tries were given up, each after part of a fill. In the first row the standby's host and its spare were both slow, and standbys went to and fro between them. Those fills may have made that run worse.

## One slow host

Steady load, with the p99 in ms of each 5 s.

| Disturbance | fcc7bf55 | bcc4906e, on the other set |
|---|---|---|
| A host's disk is capped at 500 operations a second | Its primary and the one that it witnesses for stay at 88 to 108, against about 30 | Its primary had 60 to 106 for 25 s, and then 22. The other's own host was starved |
| A real-time burner takes 40% of a primary's cores | 39, and then 205, 69, 71, 59. It stayed | 21, and then 164, 62, 62, 154, 95 |
| It takes 40% of the standby's | About 35, then 92 to 455, and then 50 to 150 | Not run |

A burner is not stolen CPU, so only the older rule, which needs a backlog, can move that primary.

## Pushed until it gives out

At 130,000 requests a second each, the standby's tunnel is full, at 3.1 to 3.5 Gbit/s. A primary's host was killed after 10 s.

| | fcc7bf55 | bcc4906e |
|---|---|---|
| The median server's replies a second, before and after the kill | 127,500; 109,900 | 131,000; 129,400 |
| The longest wait of the killed primary's clients | 14.7 s | 0.45 s |
| Failovers without a fault, and wrong answers | None | None |
| Clients that gave up after 20 s with no answer | 1 | 2 |

These too are two sets of machines. The waits fall on few sessions: the pooled median stayed under 0.9 s, while the p99 was 6 to 13 s. The two clients that gave up in the second had the primaries of bug 16800. All copies were equal afterwards.

## One guest of 16 GiB

With 15 GiB resident, on machines of 8 cores, bcc4906e had a p99 of 29 ms through its bursts, where the limit was 12. A kill in a burst paused it for 98 ms, and every answer was right.
Its `create` took 170 s, a new standby 18 s, and a witness 6 to 31 s.

## What stands in the way

- The worst server follows the CPU that is stolen from its primary or its gateway. ccr cannot move a gateway's clients.
- A primary leaves only through the one standby host, mostly one at a time, and each takes two fills: 17 to 33 s here. With more stolen hosts than spares, the rest stay.
- Steal that wanders within seconds is hidden only by [two disks of three](two-of-three.md).
