# The shipped logs in the simulator

The simulator's disk was a list of entries. The code that makes bytes of them met only the sequences that `tests/witness` draws, and not those of real takeovers, recoveries and rollbacks.

| Design | Why not |
|---|---|
| One writer, file and format for witnesses and stopgaps | Both formats are released, so their readers would stay beside a third. And [one sync gains nothing](the-bad-minute.md#one-sync-for-a-hosts-two-logs) |
| The whole `Store`, with its threads on a simulated scheduler | Merges block in a dozen places, so a seed would not replay without rewriting them |
| The real log in place of the model | Nothing would be left to say what it should hold, and every seed's story would change |
| **The real log beside the model** | Chosen |

`LogAppender` is the part of the log's writer that has no thread and no clock. It, the log's readers and `Stopgaps` take their files from a `Files`, and write through the same `SectorFrame` and `DirectFile`.
The model still decides which steps become durable. A slow disk so makes large batches. At a crash the rest go into a write that fails with ENOSPC or EIO at any of its calls, and each 512 bytes and each unsynced name is then kept or lost. What opens must be exactly the model's. A recovery takes its stopgap entries from the files alone.

With files for every witness, 100 seeds took 6.9 s in place of 4.4. So a third have them.

No bug showed. A writer without its sync failed 7 seeds of 60, and one that left out truncations 2 of 600.
One nuisance did show: a stopgap file whose first batch is torn is reported as damaged until somebody removes it, since the two look alike.
Merges, images and the disk's budget stay outside. `tests/witness` runs those with real threads, on a disk that fills, stalls and fails.
