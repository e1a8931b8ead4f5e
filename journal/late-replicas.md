# A replica that stays late, and a primary that is stolen from

## The problem

Each reply waits for all three replicas, and [`Lateness`](quick-lagging.md) learns any wait as usual. So a witness whose syncs took 20 ms raised the p99 from 5.6 ms to 65, for good, under `protected` ([bug 11506](bugs/bug-11506-slow-witness-is-never-replaced.md)).
The older rule, L6, goes by the stalls of 10 ms or more that a host reports of itself. It sees neither a slow disk nor CPU that is lost in short slices.

A rack on 31 virtual machines showed all three cases in one minute, beside idle spares:

| Host | Stolen | Cost |
|---|---|---|
| The worst server's primary | 52% | A p99 of 182 ms, against a median of 85. Its backlog never lasted, so it stayed |
| The same host, as a far witness | | The third worst: its answers had a p99 of 82 ms, and the other disk's 6 |
| The standby's | 32% | It was last for 71% of all input: 37 ms, against 5 and 8 for the disks |

## The trigger

Only the last row was built. The others were rejected on paper.

| Option | |
|---|---|
| The share of input for which a replica is last | One always is, by microseconds |
| The mean time for which replies wait for it alone | A stall of 30 ms in each second adds 0.45 ms to that, and 20 to the p99 |
| Each replica's p99, from `WaitWatch` | It is outside the protocol, so the simulator would not run it, and it remembers one stall for seconds |
| **The replicas race for one entry at a time. Compare the roots of their mean squared waits** | It needs no time for each entry, and long waits weigh most |

Each second adds the doublings by which one replica was later than both others, from one to three. Any other second takes two away, and another suspect begins at none. Eight convict.

- A wait counts as at least 1 ms, and the quickest round trip is taken off. So neither a quicker disk elsewhere nor distance convicts.
- A primary that awaits an entry ticks every 5 ms for its heartbeats, so a longer gap is its own stall, and is taken off. Otherwise that would count against whoever usually answers last. A timer of its own was more exact, but cost wake-ups and changed the course of other scenarios.
- The primary's own stalls run as a fourth lane. Without that, a standby moved though the primary stalled as much, which an older scenario caught.
- A replica whose link is short is excused, and so is the home witness while the primary lacks cores.

My first version needed eight rounds in a second. A disk that took 300 ms allowed three, and so was never convicted. The real programs showed that, and the simulator had not.

## The move

Nothing tells beforehand that another host is better: an idle machine loses no CPU, and an idle disk is quick. So the recruit runs in the same races, and joins only once it has been twice as quick as the straggler.
A wrong verdict then costs a fill, but neither protection nor a move. The straggler stays in sync throughout. To set it aside for the fill, as L6 does, would be quicker, but `unprotected`.

The try ends if the straggler recovers, if any other replica fails, or if the recruit has not won 4 s after its fill. The next comes after 10, 40, 160 and then 640 s.
A host that was left is not moved back to for ten minutes, though the workload names it. If it is still slow then, clients see those seconds again.

## The primary

A primary cannot be tried out, and leaves by two switchovers and two fills. So its evidence is the hypervisor's: 30% stolen for 4 s while it serves, and three times what most of three other primaries' hosts lose.
The standby's figure would not do, since a lightly loaded host shows little steal. A lone primary therefore stays unless it has a backlog, and so do all if all lose as much.
It goes only to a host with no primary, and only while `protected`. Unlike a starved one, its host is not marked as short of CPU until it has left: on an evenly stolen fleet that would mark every busy host.

## Figures

**[On a quiet machine](speed-of-0.7.md), a slow disk's p99 met its target, and a slow standby's and a slow primary's did not.** The machine of the checks below lost half of its CPU to its hypervisor, and an undisturbed guest had a p99 of 120 to 490 ms. To take such figures:

    bench/rack --guests 2 --resident 64MiB --rate 10000 --seconds 15 --witness-dir tmpfs --spare-hosts 2 --slow witness:sync=20

Likewise with `witness:stall=100`, `witness:cores=0.1`, `standby:cpu=40`, `primary:cpu=40`, `wandering:stall=100` and `all:cpu=40`.

| Check | Result |
|---|---|
| `witness:sync=100` on that machine, once | The verdict came after 7 s, and the successor joined 2.4 s later |
| Noise: 456 busy seconds of system tests on it, before the primary had a lane | No verdict. The evidence reached 5 of 8 once |
| Simulated: either witness's syncs take 8 ms more | One fill, within 8 s, and `protected` throughout |
| Simulated: all disks are as slow; all but the primary's | No fill; at most two in 50 s, and no move |
| A primary with 60% stolen, by a forged `/proc/stat`, once | It stayed while it had no peer, and moved once it had a sound one |

[A rack on separate machines](the-racks-tail.md) has both rules under a real hypervisor's uneven steal.

## What stands in the way

- **The 5 s.** A verdict takes 3 s at eight times the others' wait, 4 at four times and 8 at twice, and then the fill begins. Shorter evidence would convict noise, as above. A primary needs about 8 s, since steal is averaged first.
- **Lateness that wanders** within seconds convicts nobody, and is not hidden. Only releasing on two disks of three would do that.
- **Two slow replicas** shield each other.
- **The count of tries** begins anew with each term.
