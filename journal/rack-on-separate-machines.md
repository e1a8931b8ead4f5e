# Notaries and lagging on separate machines

## The question

Every rule that is new since 0.4.0 was tuned over loopback, where a round trip takes 20 µs and all hosts stall together. Users run on separate machines, which stall one at a time.
One machine cannot say what these rules do with round trips of 1 to 2.5 ms and a hypervisor that takes cores away:

1. Do replicas step aside, or primaries get deposed, when nothing has failed? Is each workload `protected` for 99.9% of the time?
2. Is the worst server's p99 in bursts half of 0.4.0's, now that each reply waits for two disks? On one machine that figure measures the shortage of cores that all roles share.
3. Does a primary's death in a burst cost under 300 ms, and the loss of the standby's machine under 100? A threshold that has learnt the noise may be far above 10 ms.
4. Do all workloads serve within 15 s of a real power cut's end, with every answer right? Only a virtual machine's disk drops what was not synced on all hosts at once.

The smallest cluster that answers is one rack: 21 primary hosts of 2 cores, a standby host and its spare of 8, four machines of 8 for gateways and clients, and three of 2 for etcd.
Twenty racks run only if one meets its target.

## What the first rack showed

Each question below had a fresh set of machines, and figures from two sets cannot be compared. In every run each answer was right, and wherever `ccr verify` ran the copies were equal. Times are in ms.

| Three rounds in turn | 0.4.0 | 854800c |
|---|---|---|
| Steady p99: median server | 19, 30, 30 | 28, 29, 26 |
| Bursts: median server | 83, 87, 89 | 117, 123, 117 |
| Bursts: worst server | 844, 647, 688 | 4,194, 2,589, 1,704 |
| MB/s to the standby, and epochs a second, each | 5.4, 410 to 455 | 8.6, 240 to 280 |

I expected flapping and needless failovers. There was none of either. The faults, once each:

| Fault | Longest wait | Cause |
|---|---|---|
| A primary's host is killed in a burst | 341 | The takeover took 64, and the backlog the rest. |
| One falls silent in a burst | 400, and 734 where it had the witness | A slow disk had raised that witness's threshold to 590, which turns the quick rule off. |
| The standby's machine is destroyed | 113 at the median | Its thresholds were 10 to 68, but the wait must also be four times a read of etcd. |
| All hosts lose power for 5 s | 13,400 at the median, and 30,100 | The last was the slow machine's. |

The worst server was always on the same machine. That had only 0.1 to 0.2 core stolen, while one with 0.28 kept up. Its guest simply needed 28% of a core for what took others 15%, and then waited for one.

## The second question

The first rack found no flapping, but this version was slower than 0.4.0: the median server's p99 in bursts was 117 to 123 ms against 83 to 89, and one slow machine's server ran seconds behind.
Loopback shows neither, since bytes and syncs cost little there. The same rack must say:

1. Which of these limits a burst: entries that go uncompressed once the cores are busy, log segments that are not zeroed, the windows, or the link's rate? One run switches among them every 6 s.
2. Does a starved primary now leave its host, and do the others stay?
3. How long does a read of etcd take when twenty standbys are late at once? They took 60 to 140 ms to step aside, with thresholds of 10 to 40.

This set was far noisier: up to 1 of a primary's 2 cores was stolen, and 3.5 of a gateway's 8. Each row adds one change to the row above, and has the median server's figure for each of its windows.

| Policy | p99 in a burst | MB/s | Cores of a primary |
|---|---|---|---|
| As it was | 100, 68, 50, 135, 133, 63 | 8.6 | 1.09 |
| **Always compress** | 86, 54, 67 | 5.7 | 1.11 |
| Zero every log segment | 80, 80, 70, 55, 83, 135 | 5.7 | 1.07 |
| Windows of 768 KiB | 77, 84, 150 | 5.5 | 1.07 |
| Which stay open when an answer is late | 73, 56, 74 | 5.6 | 1.06 |
| No limit on the rate | 70, 80, 71 | 5.3 | 1.06 |
| A tick of 4 ms | 71, 61, 73 | 5.1 | 0.86 |
| 0.4.0, just afterwards | 67, 69, 61, 67 | 5.5 | 1.00 |

Only compression was kept. Its gain in latency is within the noise, but its bytes are not. By the standby's use in the first set, a tunnel costs about 7 ns a byte at each end.
A primary's machine is the end of three streams, so 270 more bytes cost it about 6 µs a request, and compressing them 3.
The rule goes by the quickest round trip ever, over 0.5 ms. The time for which replies are held would not do, since busy cores on one machine lengthen that too, and there bytes are cheap.

I had thought the journal commits of unzeroed segments, and then the windows, the likelier causes. Neither showed. Adding up the guest, its host, the tunnel and the disks gives about 19 µs a request, so two cores carry about 105,000 a second, and a burst brings 100,000.

### A starved primary

| Choice | Why |
|---|---|
| Go by a backlog while the guest is denied a core | Stolen time alone would have missed the first set's bad machine, and moved sound ones. A backlog alone would move a guest that is slow by itself. |
| Switch to the standby at once, and go on from there | Filling a spare first saves one resync, but must take its CPU from the host that has none. |
| Ask the candidates for their idle cores | Publishing those would be a write to etcd for each host and second. Only the mark of a starving host is published. |
| Avoid that host for ten minutes | Nothing is stolen from an idle machine, so it would look like the best one. |
| No timed probe of each host's speed | It would also see slow processors, but on the starved host it competes with the guest, so equal machines would differ twofold. |

The simulator has no cores, so unit tests and a forged `/proc/stat` check this. On real racks it moved three primaries unasked, and each went on to another host within 6 to 8 s.
Others stayed, since the spare was taken or the standby had 2.5 cores stolen itself. That included the one whose cores I filled with busy loops. None moved in the last rack's three rounds of bursts.
A guest that is too much for every primary host tries each of them once in ten minutes. A CPU quota shows as starvation, but the primary leaves only if another host has more idle cores too.

### Stepping aside

Reads of etcd took 6 to 22 ms when the standby froze, and up to 58 the second time. With the wait for those turned off, most workloads lost their threshold plus about 25. But three of twenty lost 470 to 530.

| Change | Cause that it removes |
|---|---|
| A link counts as short only once credit has bound for 500 ms | Any burst turned the quick rule off for a second. |
| Learning stops at 200 ms; only leaving raises a threshold further | The witness at 590 |
| Six times a read's time beyond 20 ms, not four times beyond 4 | A rack's own reads passed for a slow etcd. One of 60 ms holds back as before. |

## The third question

Primaries of 2 cores are full in a burst, whatever the policy. 0.4.0's figures for one rack had 4. With those, is the link the limit, with and without `--uplink`? Do the mended rules hold when hosts die in a burst?

One run each. The median and worst servers' p99 in bursts were 64 and 121 on 0.4.0, and 43 and 103 now. Without `--uplink` they were 41 and 176, and ten servers had 16 to 35.
So the stated rate sets a floor of about 35, and the machines set the rest. A standby that froze in a burst cost 101 at the median, and 207 at most.
A primary that was killed in a burst cost 678: its only remaining witness had 2.3 of 4 cores stolen.

The shorter wait for etcd was a mistake by itself. The old rule had also served as a threshold of 20 to 30 ms, and without it replicas stepped aside 16 times in 48 s. Each was back within 20 to 80 ms, which is about what its swaps take.
So among far hosts a replica now has 40 ms. The last rack then had no such step in its three rounds, and three in 90 s of the experiment below, all for disks.

## The last question

With 4 cores a primary polls, which doubles its machine's use, and the worst servers were those with the most time stolen. Does polling cause that? And what does the finished version do in every row of the table, in turn with 0.4.0?

[The earlier figures](earlier-fleet-figures.md#one-rack-on-050) has the table. Polling is not the cause. These are the median server's p99s in five windows each, with the cores stolen from the standby in brackets:

| Policy | p99 in a burst | Cores of a primary | Most stolen from one |
|---|---|---|---|
| As it is | 30 (0.2), 26 (0.2), 124 (2.6), 131 (3.5), 50 (3.1) | 2.5 | 0.8 to 1.6 |
| No polling | 37 (0.0), 35 (1.2), 389 (2.8), 414 (3.9), 28 (2.2) | 1.5 | 0.8 to 1.2 |
| Nor, and a tick of 2.5 ms | 32 (0.4), 30 (1.3), 35 (2.6), 150 (3.6), 29 (0.9) | 1.1 | 0.8 to 1.1 |

The last row is the best lead. It takes under half the CPU, and over all servers and windows its geometric mean was about 44 against 58. But the few servers on quiet machines lost, 28 against 17, and [it has lost before](noisy-links.md#wider-spacing-lost). It is not in the product.

The worst server's target stays missed, so twenty racks were not run. Half of 0.4.0's 109 is 55. The worst bare path alone takes 20 to 33, and the stated rate lets a burst through only after about 30.

A primary that fell silent in a burst cost 336 and 329 ms, against a target of 300. A machine that loses CPU time is allowed 200 ms of silence, and the burst's backlog takes the rest.

## A destroyed standby

One more question followed. A destroyed standby cost 560 ms, where it had cost 113. Is that the repeated acknowledgement of a machine whose network dies first, or a busy link? Three workloads, with a freeze and then a destruction, tell those apart.

The freeze cost 79 to 88 ms, in a burst, and the destruction 540 to 550. So it is not the link. That is [bug 431](bugs/bug-431-machine-stops-receiving-first.md).
