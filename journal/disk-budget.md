# One budget for a host's disk

This is [an unfinished fix](attempts/disk-budget.patch). The patch also covers bug 802, and bug 801 where only `--disk` is in the way.

Witnesses fill disks that have ample room for their images: bugs [728](bugs/bug-728-own-log-fills-every-disk.md), [730](bugs/bug-730-full-of-merged-log-never-reopens.md) and [732](bugs/bug-732-slow-backup-fills-the-disk.md).
Only a merge frees log, and a merge first needs room for the blocks that it changes. So a disk that has filled stays full.

## The rule

The account is the file system's free space. Each store reserves its next image and two segments, less the gaps and spare segments that it has already. It looks at least twice for each segment, and every 3 s while idle.

| Free space | Each store |
|---|---|
| Under twice all reserves, plus 64 MiB | Drops its spares, and merges at full speed once its log is half its image |
| Under all reserves, plus 32 MiB | Merges once its log is an eighth of its image, and throttles the guest meanwhile. It cuts off readers of an old image, and keeps no log for an archive |
| Too little for its own image | Starts no early merge, which would only take the last room. Its witness moves once an append fails |

## Options

None of these was built or measured.

| Option | Why not |
|---|---|
| A ledger that every writer draws on | It would miss other programs' files. Free space covers those, and stopgap logs, scratch files and fills too. |
| A log limit that follows the disk's size | It ignores how many witnesses there are, and what readers keep. |
| Reserve each workload's whole memory | A matcher of 14 GiB has an image of 1.5 GB. |
| The full reserve for idle stores too | Hundreds of them would throttle the busy one on a disk that is half empty. So a reserve is at most eight times the store's log. |

## How far it was tested

All runs shared a machine whose load was 100 to 330, where primaries failed over with no fault.

| Test | Outcome |
|---|---|
| Its unit tests, and its cluster tests of bugs 801 and 802 | Passed |
| The rest of `witness_test` | One failed, when a closed store's threads kept its lock for too long. The run was stopped near its end |
| Its cluster tests of bugs 728 and 732 | Stopped after about eight minutes, with no write refused. A witness had taken about 400 MiB of log on a disk of 160, and had 39 MiB of files. Their sizes have been cut since |
| `test_witness_disk_fails[fill]` and `test_the_last_disk_fails[fill]` | Failed amid such failovers. The cause is not known |
| The scripts of bugs 728, 730 and 732, the tests of stalled disks, and the sanitizers | Not run |

## What it does not do

`create` reserves nothing for an image's growth, so images that all grow can still outgrow a disk. A restore is never cut off.
