# One account of a host's memory

`MemoryBudget` counted images, `Spill` had a total of its own, and programs and restores counted nowhere. A host with `--memory 512MiB` took 3.3 GiB in a failover, and 2.5 GiB after a power cut.

Now everything is in `MemoryBudget`, in this order of rank.

| What | Gets |
|---|---|
| A restore's image | Room if the images alone fit, after [evictions](eviction.md) |
| Any other image | Room if everything fits |
| A program | Its size, once for each hash, room or not |
| A child of `fork` | Half of its parent's heap while that is a primary, room or not. The host cannot see when one runs |
| A restore's buffers | Half of what is left, between 26 and 120 MiB, or a wait for its turn |
| A witness's reading for a restore | Its size up to 96 MiB, or a wait in a queue of its own |
| A laggard's entries, and spilled epochs | Together half of what is free, or a refusal |

The first 128 MiB beside the images come on top of `--memory`. Without that, a standby host that is sized for exactly twenty guests would refuse the last one over a program of 3 MB.

## Programs

Each caller read, hashed and held its own copy. All now share the mapping of the memfd that outlives the disk. A file is still checked before it runs, by comparing it with that in pieces, which needs no hash.
Placement sends from memory, so a primary whose disk has stalled can still place a replica. Of many who bring a host the same program, one sends it.

## Restores

| Option | Verdict |
|---|---|
| Restores take turns at one allowance | One whose witness has stalled would hold the others up for a minute |
| Smaller buffers for all | A large guest's log is applied on sixteen cores, which small windows leave idle |
| Each takes half of what is left, down to 10 MiB, and none waits | Built first. Twenty restores took 1,123 MiB beside their images, from 2,500. The wrong guess was that the windows were all: the decoders and the witness's reading take about 30 MiB more for each |
| **The same, but one that finds too little waits, until no other has begun or ended for 3 s** | Chosen. 586 MiB, in one run. A stalled restore delays the next by 3 s |

That is still more than the 320 MiB which that host had free. Each new primary keeps up to 8 MiB of its log, and the witnesses' reading for other hosts is not booked.

## Overcommitting

By default a copy reserves its guest's whole `--memory`, so a host that has taken it can hold it however it grows. With `--overcommit` only resident pages count.
That lets one machine play a rack of 16 GiB regions, and so `ccr up` and the benchmarks use it. It stays off, since a host then passes for having room with one free byte, and may have none when a failover needs it (bugs 6106 and 6107).

## The figures of 0.6.0

A busy host keeps a quarter of a second's buffers ready for a burst, on top of `--memory`: at most 1/128 of that, and 256 MiB. A gateway keeps up to 256 MiB. Under a cgroup's memory limit, each keeps at most 1/128 of that. Both return it within 20 s of quiet.
Programs, restores, spilled epochs and a laggard's entries count against `--memory`, beyond their first 128 MiB. A restore takes 26 to 120 MiB, and its witness up to 96, or they wait their turn. The last two get at most half of what is free; without it, the laggard is filled afresh.
A host's witnesses of dense guests keep up to 64 MiB in all about their logs, also on top of `--memory`. A primary that [may fork](../docs/unchanged-servers.md#fork) counts 1.5 times its `--memory`, unless the host overcommits.
