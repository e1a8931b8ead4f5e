# A burst's first moments, and who gets the cores

This goes on from [roofline.md](roofline.md). All runs are twenty guests on 32 vCPUs of AMD EPYC (family 26) under Linux 6.18. A cache line took 270 ns to pass between any two of them but one pair.

## The first burst is the one that counts

Earlier trials switched ways between the bursts of one run, so they mostly saw warm memory. `bench/rack` has one burst, and so does a real morning. Counting page faults showed 190,000 in that burst.
Half were the guests': the pool of pre-images had a page for each dirty page, and a burst's large epochs reached parts of its 40 MiB that had never been touched. By `perf`, that was 1.2 of the guests' 6.0 cores.

| Option | Verdict |
|---|---|
| Touch the whole pool at the start | 40 MiB for each guest and each parked one. Not built. |
| Close an epoch at 1,500 pages | A guest that rewrites a few thousand hot lines would send them many times over. Not built. |
| **Keep up to five lines of a page side by side, and hand out whole pages in order** | The pool then grows with the lines that are saved. The host needs a second way to read it, for guests of version 1. |

The guests of one rack ran different builds, so all met the same machine. The cells are µs a request, through a burst and its drain.

| | First burst | Second | Third |
|---|---|---|---|
| Before | 5.24 | 4.98 | 4.73 |
| Lines side by side, and up to five fetched early for each page | 4.45 | 4.65 | 4.51 |
| And the matcher parses six messages ahead, to overlap their misses | 4.53 | 4.63 | 4.55 |

With four requests in flight and a warm cache, the second row costs 0.1 µs more than the first. The third row gains nothing, and was dropped. Its early fetches stalled themselves, which suggests that walks of
the page tables are the limit here and not the lines. The same guest takes 2.0 µs with most of the machine idle.

## Why the worst server is so much worse than the median

The kernel's count of each thread's time showed it. In 220 ms of a burst, the best servers' guests ran for 80 ms and waited 30 to 100. The worst ran for 45 and waited 140, as did the other threads of their workloads.
Some cores have longer queues than others, and 200 ms is too short for the kernel to even them out. Meanwhile the load client takes a third of the machine, since each of its threads that has a core sends each request by itself.

Each row changes only the scheduling, from outside, between the bursts of one run. The cells are p99s in ms, one for each burst. Compare a row with the plain one above it.

| Scheduling | Worst server | Median server | The client's cores |
|---|---|---|---|
| Plain | 405, 434, 413, 606 | 245, 266, 217, 348 | 10.5 |
| Guests and hosts at nice -15 | 385, 409, 421, 581 | 274, 272, 258, 360 | 9.3 |
| Guests and hosts in a real-time class | 360, 483, 507, 540 | 217, 222, 282, 305 | 6.6 |
| Each guest on a core of its own | 438, 393, 589, 557 | 296, 223, 286, 321 | 9.6 |
| Gateways at nice 10 | 540, 565, 671, 589 | 317, 366, 395, 399 | 11.6 |
| Everything as `SCHED_BATCH` | 438, 450, 487, 532 | 246, 241, 251, 282 | 10.2 |
| Plain | 417, 243, 475, 446 | 210, 142, 227, 272 | 10.9 |
| A tick of 16 ms | 330, 247, 462, 454 | 210, 176, 288, 290 | 11.0 |
| Gateways too at nice -15 | 393, 339, 331, 450 | 118, 130, 172, 203 | 9.6 |
| All of ccr in a real-time class, with that tick | 198, 225, 229, 315 | 141, 109, 153, 142 | 6.7 |
| Each workload's guest and copies on one core, clients and gateways on the other twelve, with that tick | 174, 131, 161, 194 | 111, 93, 125, 129 | 7.5 |

The last two rows halve the p99, and neither ships. Both gain by taking cores from the load client, which then sends several requests at once. The customer's clients are on other machines, so the customer would gain
nothing. And a real-time guest that loops would starve etcd and its neighbours' heartbeats. For the same reason the benchmark's placement was left as it was.

## A thread that waits moves itself

A profile by core showed 4 to 5 of the 32 idle all through a burst, while about fifty threads waited. Some cores were half idle for the whole 200 ms. That fits Linux's `SIS_UTIL`, which stops the search for an idle
core once most are busy. Those cores are nobody's loss, so a thread that has waited for over 40% of the last 8 ms now leaves its core, and a host does the same for its guest.

A probe first did this from outside. Each cell is the mean of five or six bursts, in shuffled order within one run.

| | Worst server's p99, ms | Median server's |
|---|---|---|
| Nobody moves | 212 | 125 |
| Guests move to any core, every 20 ms | 167 | 110 |
| All of ccr's threads do | 148 | 103 |
| All move to cores that `/proc/stat` shows idle | 188 | 122 |
| Another run: nobody moves | 243 | 152 |
| All, every 20 ms | 182 | 128 |
| Every 8 ms | 162 | 123 |
| Every 20 ms, from 20% of waiting | 174 | 130 |
| Another run: nobody moves | 273 | 170 |
| In the product: guests alone | 222 | 133 |
| And each loop moves itself | 173 | 128 |
| The same every 4 ms | 187 | 138 |
| Another run: nobody moves | 232 | 143 |
| **As shipped: the kernel chooses among the other cores** | **151** | **126** |

I expected the informed choice to win. Its figures are in units of 10 ms, and probably all movers crowd the same few cores. Steady, the p99 was 15.6 ms with moves and 15.4 without.

## Huge pages above a growing heap

`ccr resize` moved the allocator's tables above the heap, and the keeper of huge pages then took them for the heap's end, so it never prepared any. It now looks only below them.
The guests' faults in their heaps fell from 1,739 to 795 in a burst, one run each. The hosts' and gateways' buffers still take about 80,000, or half a core.

## Tried again once threads moved

These were switches of a few lines, changed within one run on another machine (family 25). Its hypervisor took 1 to 13 cores in the burst runs, so only a large gain could have shown. None did, and none ships.

| In a burst | Worst server's p99 in ms: the mean of four bursts, in each of three runs |
|---|---|
| As shipped | 410, 2,391, 250 |
| A tick of 16 ms; of 6 ms | 350, 1,687, 323; 340, 1,544, 324 |
| The standby applies after the burst | 379, 682, 234 |
| No pause and no longer epochs while entries wait | 425, 1,511, 322 |
| Epochs of 1,536 pages at most | 393, 1,214, 282 |
| All of ccr at nice -10 | 414, 1,367, 235 |
| The client sends every 5 ms | 344, 2,282, 205 |

The standby's row is lower in all three, and frees about 0.5 core. It would lengthen a takeover, and needs a quiet machine to settle. The client's row changes the traffic, not ccr.

Steady, in the one run with little stolen time, the adaptive tick gave a p99 of 14.9 ms. Fixed ticks of 2, 3, 4.5 and 7 ms gave 15.1, 16.0, 12.7 and 14.0, and waiting aims of 20% and 30% gave 14.6 and 14.7.

Two wrong guesses: that autogroups had voided the earlier trials of niceness (the rack is all in one), and that a guest and its host gain from sharing a core (247 to 421 ms, against 307 to 413).
