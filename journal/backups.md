# Backups

A backup must be one released epoch, work while the workload is halted and for guests of 0.3.2, and at most double the p99.

| Source | For | Against |
|---|---|---|
| The primary's image, as a resync reads it | Needs no replica | The guest sends every page that it touches in the window whole, and the command must apply entries. No guest runs when halted. |
| The standby's image, copied on write | No disk | New work in the loop that acknowledges, and up to twice the memory on the host that twenty share |
| **The witness's snapshot** | Exists for restores, is exact, and touches no guest | Shares the disk whose sync is in every reply. There is none while a bridge stands in. |

Only the last was built. A merge's pace, 16 MiB/s, would keep old log segments for 17 minutes of a dense 16 GiB, so a backup reads eight times as fast, on one
thread of low priority. A witness learns of a release after the clients do, so it first waits until all that it held is released.

One matcher with 1 GiB took 25,000 requests a second on a `ccr up` cluster, whose witness, etcd and backup shared one virtual disk. Runs of 2.5 or 3 s alternated.

| Backup | p99 in it | p99 in the runs beside it | Ratio to their mean |
|---|---|---|---|
| To a file | 10.0 ms | 10.2 and 6.8 ms | 1.2 |
| To a pipe | 18.2 ms | 6.8 and 10.8 ms | 2.1 |
| To a file | 15.1 ms | 10.8 ms | 1.4 |
| To a file | 17.9 ms | 10.6 and 6.1 ms | 2.1 |
| To a pipe | 6.5 ms | 6.1 and 7.0 ms | 1.0 |

So two of five passed double. A backup took 5 to 10 s and 115 to 142 MiB, and a restore 4.3 s until `protected`.

## What it costs replies

It is the disk alone: with the witness on tmpfs, the ratios were 0.99 and 0.97. A loop of 8 KiB writes and syncs then met each kind of a backup's work in turn, on a quiet disk.

| Beside it | Its p99, weighted by time |
|---|---|
| Nothing | 0.27 ms |
| Reads at 128 MiB/s, or at 32 | 0.35 ms |
| Scratch writes at 128 MiB/s | 0.42 ms |
| The file at 32 MiB/s, synced every 4 MiB | 2.61 ms |
| The file, written out every 128 KiB | 0.39 ms |

So the command now writes in small pieces, and the pace, which was the first suspect, stays. These are from `bench/lifecycle backup --resident 512`.

| Run | Ratios | p99 in a backup | p99 beside them |
|---|---|---|---|
| Before, 10,000 requests a second | 2.4, 3.9, 2.2 | 3.7 to 6.2 ms | 1.6 to 3.1 ms |
| After, twice | 1.4, 1.0, 1.3; 1.7, 1.3, 1.5, 1.7 | 5.6 to 9.2 ms | 2.6 to 11.7 ms |
| In turn on one cluster, at 3,000: before | 1.3, 1.2, 0.8 | 5.2 to 7.2 ms | 2.8 to 12.0 ms |
| After | 1.9, 1.0, 2.4 | 6.1 to 8.6 ms | The same |
| To a pipe | 1.9, 2.7, 0.7 | 6.4 to 8.5 ms | The same |

**The limit of double is not shown to hold.** Two of 13 runs after the change passed it, and on a cluster the change cannot be told from the disk's own drift, which is eightfold.
A pipe costs as much as a file there, so the witness's reads or scratch file matter more than the loop showed. A slower pace on a steady disk is the next thing to try.

## Restoring

The command decodes the file and sends it as a witness sends a restore, so the host has no second way to fill an image. The record is made after the last
checksum, so there is nothing to undo.

With a new program, the host fills a second image and converts it as an upgrade does, all before the record. Restoring and then upgrading would have needed no new code,
but the old program would have served clients in between, and a refused load would have left it running.

Keeping the old gateways' streams would have closed the old connections by itself, but only after 5 s of silence, in which a trader cannot log on again.
Running the closes before the record is made needs a second driver for the guest. So each old slot gets a stream under an id that no gateway has, which
any primary retires first.

## What was aimed at 0.5.0's backups

They are encoded on many threads, and restored as they are. Nothing below lost a reply or gave a wrong one.

| Aimed at it | Outcome |
|---|---|
| Backups in a loop under checked writes, with merges every few MiB, through kills, freezes that made a witness lag, switchovers, upgrades, resizes and power cuts | All 81 that succeeded had every reply from before their start, and the right values. The others failed, and left no file |
| 60 files with a cut, a flipped bit or a missing piece | Refused, and nothing was made |
| A full disk under the file | The old file stayed. The message named the witness and not the file, which is mended |
| An epoch that was unreleased when its primary and gateway died | The backup equalled what the workload went on from |
| 0.4.0's backups in 0.5.0, also with a new program, and the other way round | Restored. 0.4.0 refuses a newer guest by name |
| A program with a `main`, files and two ports, restored with two ports and with one | Served its files |
