# Soaks

`bench/rack --soak` repeats a backup and a failover beside an archive, on disks of the manual's size. Those were ext4 on loop devices in memory, so they show a lack of room, and not of speed. Each row is one run, of matchers with 256 MiB.

| | Twenty, ten minutes of bursts | Two, an hour |
|---|---|---|
| Machine | 32 quiet EPYC vCPUs | Two cores beside compilers, so 10,000 requests a second each |
| Backups, and kills, freezes and silent deaths | 6 and 6 | 12 and 12 |
| Wrong answers, unequal copies, gaps at a failover, failovers without a fault | None | None |
| Renewals, and those that ended in a merge | 683 and 6 | 119 and 0 |
| Worst server's p99, and longest pause, ms | 248, 742 | 38, 393 |
| Disks in use at most, by thirds, GiB | 20.0, 21.7, 21.5 | 4.0, 4.4, 4.4 |
| etcd's database, MiB | 4.3, 11.4, 18.6 | 1.9, 2.5, 2.5 |
| Memory, MiB | All processes: 7,094, 7,519, 8,211 | The primary's host that was never struck: 38, 41, 41 |

The ten minutes did not get worse: the median server's longest wait in each 50 s lay between 246 and 369 ms, with the highest first.

**Both runs failed the check for growth,** on one host that gained about 300 MiB. In the hour, its log shows it holding the struck workload's standby for half of the last third, since a workload waits longer after each move before it moves back. The other run's logs were not kept, but the size is an image's.
A round now ends with `ccr rebalance`. Two matchers then passed for nine minutes with six failovers, and that host had 7, 8 and 9 MiB.

**Two things were not flat.**

- etcd keeps up to ten minutes of history between compactions, so ten minutes cannot show its plateau. The hour did. The check now waits for half an hour.
- Each matcher's own image grew from 268 to 371 MiB in the hour: by 19 in the first five minutes, and by 11 in the last ten. Which of its structures that is was not traced. Its compressed size rose from 54 to 72 MiB, which is a fifth of its memory and not the tenth of a fresh one.

## What a first try found

At 25,000 requests a second those two cores were full. A merge at niceness 10 then got so little of them that it throttled its guest for 40 s, and replies were 18 s late. A merge now gives way at each wake-up, but keeps its share.
On a disk of the manual's size every merge is one for room, and such a witness did not wait for a primary that was renewing the other. It merged, at twice the CPU. It now waits while more than 64 MiB are at hand.
Unit tests show both changes. What either gains in a rack was not timed.

## Two matchers again, for 0.6.0

    bench/rack --guests 2 --resident 256MiB --seconds S --soak EVERY --rate R --sized-disks --witness-dir tmpfs

Both ran on three vCPUs of a Xeon, whose other 29 were full of compilers and tests. **No whole hour was run:** the first try failed, and left time for 42 minutes.

| | 25,000 requests a second each, 84052eb3 | 15,000, with the fix of bug 6306 |
|---|---|---|
| Outcome | **Failed after 29 minutes** | Passed 42 minutes, and the check for growth |
| Backups, and kills, freezes and silent deaths | 6 and 5 | 9 and 9 |
| Wrong answers | None, but two requests had none in 20 s. The copies were not compared | None, and the copies were equal |
| Failovers without a fault | 1 | None |
| Worst server's p99, and longest wait, ms | 2,589 and 18,880 | 516 and **7,660** |
| Disks in use at most, by thirds, GiB | | 4.1, 4.0, 3.7 |
| etcd's database, MiB | | 2.1, 3.9, 3.9 |
| Memory of the primary's host that was never struck, MiB | | 50, 56, 56 |

**The first was overloaded.** Twelve seconds at that rate had taken 2.35 of the three cores, with no archive, renewal or merge, so the rate was a wrong guess. In the last 100 s both hosts logged that they were short of CPU, three renewals failed and became merges, and those throttled the guests.
A primary's thread then waited 313 ms for a core, and its standby took over. The backlog had not cleared when the clients gave up. What tipped it at that minute was not found.
Meanwhile the two primaries' hosts grew from 0.1 to 1.4 GiB together. After each earlier backlog they had shrunk again. Which queue that is, and where it ends, was not traced.

**The second had two pauses of over a second,** of 7.7 and 1.8 s. The other seven were 183 to 399 ms. In the longer one the standby took over after 148 ms of silence. The other matcher waited 2.5 s too, and the fills took three times as long as in the other. That points to a lack of CPU, and does not prove it.

**Two things still rose, within the check's limits.** The standby's host had 623, 705 and 779 MiB, while the first matcher's image grew from 279 to 355. Each of etcd's members had about 36, 45 and 52 MiB.

## Twenty matchers, for 0.6.0

    bench/rack --guests 20 --resident 256MiB --burst --seconds 600 --soak 100 --sized-disks --witness-dir tmpfs

One run of 681b2020 by address, on 32 vCPUs of a Xeon, with 0.3% of them stolen on average. Compilers ran at idle priority for its first minute and a half. **It passed, and so did its check for growth.**

| | |
|---|---|
| Answers | 336 million, all right. Every copy was equal |
| Worst server's p99, and longest wait | 91 and 307 ms, the load client's own lateness included |
| Pauses of two kills, two freezes and two silent deaths | 148 and 196; 202 and 282; 307 and 254 ms |
| All protected again after | 1.3 to 2.8 s |
| Memory of all processes, by thirds | 6.8, 7.4, 7.8 GiB |
| Disks in use | 19.5, 20.1, 20.5 GiB |
| etcd's database | 5, 13, 21 MiB |

So nothing is quite flat in ten minutes. Memory and disks rose slowly, as the matchers' images do, and etcd had not yet reached a compaction. The witnesses were in memory, so this p99 says nothing of a disk.

## Two matchers, for 0.7.0: no hour was run

The same command, on four vCPUs of an EPYC beside compilers, while the hypervisor took a half to two thirds of their time. **All three tries failed within four minutes,** each because one request had no answer in 20 s. They say nothing of a healthy machine, and K50 stays open.

| Requests a second, each | Failed after | p99 from order to reply | From the primary's read to the release |
|---|---|---|---|
| 10,000 | 29 s | 17.3 s | 1.8 s |
| 4,000 | 110 s | 6.8 s | 0.85 s |
| 1,000 | 230 s, and one kill | 18.1 s | 1.2 s |

They do narrow K50 down.

**The 20 s are not spent in ccr's queues.** Nine tenths of the wait lie outside the span from a read to its release, and it fell on the first or second session, which are the busiest. The median was 0.14 and 0.2 s in the two lighter runs, and a tenth of the rate did not help.
That fits one connection whose TCP has slowed down. An ACK waits for its commit, so commits of over 200 ms look like losses, and the sender falls back to one segment for each commit. That is a guess: no sender's window was looked at. `ss -ti` in the clients' namespace would show it.

**The backlog is not what grew.** With requests 20 s late, no host had over 124 MiB of private memory. What the failed run had besides was three merges on nearly full disks.
A merge without room for scratch files builds 256 MiB of the image in memory, beside 48 MiB of arenas, and nothing books either. Two hosts with two witnesses each can so take 1.2 GiB, which is about what was seen. That would make it bug 11306. It comes from reading `Replay::build_from_log`, and was not reproduced.
