# A noisy link is not a full one

On [separate machines](separate-machines.md), twenty guests sometimes waited 220 ms for a link that had room. All runs here are of one rack with primaries
of 2 cores, on virtual machines whose stolen time changed from minute to minute. The traces are the evidence. Single runs' latencies prove little.

## The estimate followed the demand

A trace of the standby's rounds showed a limit in force in 1,218 of 1,900 rounds, mostly at 95 to 120 MB/s, which was the steady demand. With the estimate turned off, the same
tunnel carried 250 MB/s, and 400 in bursts. Behind it, even a round's least delay passed 1.1 ms in one round of ten. A few such rounds made a cut, to 95% of what was
arriving. After one cut, every later delay came at the rate that had been full before, and so was believed at once. A burst then met the limit: the median server's p99 was 315 ms, and 152 with no estimate.

| What tells noise from a queue | Result |
|---|---|
| Delay that falls by itself, between cuts | Learns too slowly once cuts are frequent. It failed 3 of 8 runs of the model with noise. |
| The median change from round to round | Feeds on its own cuts. A clean link's queue went from 1.2 to 3.1 ms. |
| A rate well under the recent peak | Still 83 of 101 cuts, in a replay of one trace |
| A least delay under twice the round's own scatter, which is the mean delay less the least | At most 2 cuts in each replay, but a growing queue scatters too: up to 2.0 ms on a clean link, against a limit of 1.5 |
| **Under 1.5 times the usual scatter, over 16 rounds** | Chosen. Four replays went from 68, 157, 12 and 46 cuts to 0, 1, 0 and 2. A live run made none in 1,512 rounds. |

In the model, a full link behind such noise is now over 88% used, where it was 35% to 41%. Its queue's p99 is up to 13 ms, since a delay of 8 ms is always believed. On a clean link
of unknown rate, that p99 is unchanged at 25 Gbit/s, and 8.1 ms in place of 5.6 at 1 Gbit/s.

False cuts had kept entries compressed. Without them, and without `--uplink`, the rack sends 2 Gbit/s. That is near what the tunnel carries, and it does
worse than 0.3.2 when steady. These runs alternated with [the published ones](earlier-fleet-figures.md#one-rack-on-040), in ms:

| | 0.4.0, plain stores |
|---|---|
| Steady, median server: p50 | 12, 11, 10, 11 |
| Steady, median server: p99 | 65, 32, 26, 29 |
| Steady, worst server: p99 | **414, 148, 77, 85** |
| Bursts, median server: p99 | 142, 120, 103, 110 |
| Bursts, worst server: p99 | **199, 227, 176, 166** |
| Two bare round trips, median path: p99 | 39, 23, 17, 22 |
| Two bare round trips, worst path: p99 | 152, 47, 35, 28 |
| Into the standby when steady, Gbit/s | 2.0 |

So entries for replicas that take over 2 ms to answer are now compressed while the primary has cores to spare. That is what `--uplink 2.5Gbit` had caused, which won all four steady pairs.
The rule itself has not been run on separate machines.

## A stall of 200 ms cost seconds

When the standby's machine frees gigabytes, its network stalls for 200 to 300 ms every 2 s or so. In three such runs the median server waited 1.8 to 3.3 s, and the worst 3.9 to 7.6.
I blamed the estimate, but one of those runs had it off. The primaries were closing up to 11,000 epochs a second: a stall passes for a jam, which is remembered for 2 s,
and all that time epochs stayed at 8 pages. Epochs now grow again once 256 KiB has gone with no wait of 25 ms, which a narrow link never achieves.

In two runs after that, epochs stayed under 700 a second where they were sampled. One had a single stall, and a longest wait of 688 ms. The other began with a backlog that cost one server 9 s, whose cause was not found. Its median server
was under 320 ms from the fourth second on.

## What is left

- A stall can still cut the estimate. One that delayed all flows by 14 ms, and most by 70, cut it to 5 MB/s, and half a second later it was at 66. Disbelieving a round
  whose least delay is under half its scatter should end that. But in the model it kept a replica on a 100 Mbit/s link silent for 278 ms, over the test's 250, so it was left out.
- When the hypervisor took over 2 cores from the standby's machine, its rack got about 3 MB/s a guest and fell 10 to 20 s behind, with or without these changes.
  How much of that is the tunnel, and how much ccr's windows, was not separated.
- With both changes, 13 of 14 black-box scenarios for narrow and slow links passed. `enough-share-measured-primary` saw a moment of `holding`, on a loaded machine. Run eight at a time beside
  other work, it then failed 2 of 8 times with the scatter rule and 3 of 8 without. It has not been repeated on a quiet machine.

## Wider spacing lost

Epochs half of the quickest hold apart, up to 4 ms, against a third and 1 ms. Four alternating pairs with primaries of 4 cores, as p99 in ms:

| | Steady: median server | Worst | Bursts: median server | Worst |
|---|---|---|---|---|
| As it is | 65, 32, 26, 29 | 414, 148, 77, 85 | 142, 120, 103, 110 | 199, 227, 176, 166 |
| Wider | 27, 42, 36, 36 | 120, 180, 120, 80 | 138, 111, 137, 144 | 274, 211, 299, 201 |

It cut epochs by two fifths, but the standby's TCP segments only from 63,000 to 52,000 a second each way. So most packets there do not come with an epoch. Which ones they are is the next thing to find.

## More of the published rack's figures

| | 0.3.2 | 0.4.0 with `--uplink` |
|---|---|---|
| Steady, median server: p50 | 13, 12, 11, 10 | 10, 10, 12, 10 |
| Two bare round trips, median path: p99 | 33, 17, 14, 18 | 16, 19, 26, 19 |
| Into the standby when steady, Gbit/s | 0.8 | 0.9 |
