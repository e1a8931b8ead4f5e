# Two writes in flight in a log

This goes on from [witness-disk.md](witness-disk.md). **It was built, and does not ship.** It gains a seventh where syncs are independent, and nothing on this machine's disk. Where a disk makes one flush at a time, it gains or loses a third.
[`experiments/overlapping_writes`](../experiments/overlapping_writes/README.md) has the patch and its tests.

## The problem

A log has one write in flight. An entry waits for the rest of that one and then for its own, so for one and a half syncs. With syncs of 2 ms a reply took 5.5 ms, and with answers that were only 2 ms late 3.6.

## The roofline

With N writes evenly spaced, the median entry waits for 1 + 1/2N syncs, and the last for 1 + 1/N. So two can gain a sixth of the median and a quarter of the p99. The third that we hoped for takes any number of them.

That needs a disk whose syncs overlap: one with no volatile cache, or with FUA. For any other, Linux sends one flush at a time, and joins those that wait. A second write then finds a flush under way, and ends no sooner than it would have.
It also takes the next flush for the few entries that it has. Those that come just after it wait for three syncs.

## What was built

- **The second write starts halfway through the first.** Two that start together end together, and gain nothing. It needs no timer: an entry that comes too soon leaves with the next.
- **Results are taken in order,** so an entry is acknowledged only once all before it are durable. If the first write is cut short, the log's thread waits for the second and writes both again. An error of either is final.
- **A batch says how many sectors before it were not yet durable,** in six spare bits of its flags. A bad batch is damage if a whole one lies further on than that, and torn otherwise.
- **Opening erases the whole batches behind a torn one.** Otherwise a new batch of the old length would join such an orphan to the log.
- The tests cut the power between two writes that overtake each other. One of them fails if orphans are not erased.
- Only a disk whose writes usually take over 1 ms gets a second, and never across the end of a segment.

## Measured

`ccr-witness-bench --processes 1 --rate 200 --seconds 30` on tmpfs, with a sleep of 50 ms for each sync. The machine lost half of its CPU to the hypervisor, which the long syncs dilute. That adds about 7 ms to each median, and more to each p99.
Cells are the p50 of an append in three runs, and the range of its p99, in ms.

| In flight | Independent syncs | One flush at a time |
|---|---|---|
| **One** | 82, 82, 83; 128 to 132 | 82, 83, 83; 140 to 143 |
| Two | 71, 71, 71; 119 to 123 | 108, 109, 109; 156 to 168 |
| Four | 63, 63, 63; 107 to 116 | 93, 94, 95; 147 to 154 |

These are whole replies, from `experiments/run flight` and `crowd` on a quiet machine with 32 vCPUs. Cells are p50/p99 in ms of the median slot, and each row is one run. There any disk got a second write, however quick.

| In flight | One | Two | Four |
|---|---|---|---|
| Two guests, independent syncs of 2 ms | 4.4/6.2 | 3.8/5.1 | 3.1/5.9 |
| The same with one flush at a time, for a host's two logs | 7.8/9.6 | 5.1/7.2 | 4.4/6.4 |
| One guest on the real disk, which is of that kind | 0.85/1.6 | 0.80/2.0 | |
| Four | 1.7/2.9 | 1.7/3.6 | |
| Twenty | 9.6/19 | 10.2/20 | |

The second row gains where a lone log lost. My guess is that two logs with one write each take turns, so that each misses every other flush, and a second write fills that gap. It was not traced. If so, one sync for both logs would gain as much on such a disk.

## Wrong guesses

- **That it would at worst gain nothing.** A lone log behind one flush at a time lost a third.
- **That the loop starts most writes.** The first build changed nothing at all. Once the log's thread has made a write, it takes the next too if any entry is waiting, and on a slow disk one always is. The patch hands the turn back.

## Why it does not ship

Whether it gains depends on the disk's kind and on the log's neighbours, and every gain is in a model. The one real disk showed none. Three doubts about safety are also left:

- Linux reports a failed write of metadata once for each open file. Of two syncs in flight the later might take the error, after the earlier was acknowledged. Each write would need a file description of its own.
- Damage to either of the last two batches would count as a torn write, where now it is only the last.
- By its code, 0.6.0 ignores the new bits and reads such a log. But it takes an orphan for damage, so a power cut followed by a downgrade would cost a copy. That was not run.

## Twenty logs on one disk

Nothing new was found. [one-disk.md](one-disk.md) shows that disk at its limit of requests, and a second write in flight only adds to them.
Without a journal, ext4 also writes the inode for most appends. I guessed that `lazytime` would spare that. On a loop device, two young logs at 150 appends a second made these requests for each append, flushes and zeros included, in one run each:

| ext4 | As mounted by default | `lazytime` |
|---|--:|--:|
| Without a journal | 2.21 | 2.24 |
| With one | 1.87 | 1.66 |

So it does not, on the file system that the rack's figures come from.

I also read the append's path for anything that a merge holds across a disk request: the locks of the catalog, the merger, the budget, the outlines and the replaced pages. There is none. So a merge delays an append through the disk's queue and the cores. That was not timed again.
