# One account of a host's memory

`MemoryBudget` counted images, `Spill` had a total of its own, and programs and restores counted nowhere. A host with `--memory 512MiB` took 3.3 GiB in a failover, and 2.5 GiB after a power cut.

Now everything is in `MemoryBudget`, in this order of rank.

| What | Gets |
|---|---|
| A restore's image | Room if the images alone fit, after [evictions](eviction.md) |
| Any other image | Room if everything fits |
| A program | Its size, once for each hash, room or not |
| A child of `fork` | Half of its parent's heap while that is a primary, room or not. The host cannot see when one runs |
| A restore's buffers | Half of what is left, between 10 and 104 MiB |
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
| **Each takes half of what is left, and no more than half its image** | Chosen. Nobody waits |
