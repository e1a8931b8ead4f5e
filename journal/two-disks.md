# Two disks with no excuse, and one rule for deleting

## The problem

Testers lost confirmed replies in six ways with one lost disk: bugs [600](bugs/bug-600-one-disk-after-notaries.md), [601](bugs/bug-601-descriptors-pass-for-dead-disk.md), [605](bugs/bug-605-old-copy-deleted-despite-room.md), [610](bugs/bug-610-failed-open-deletes-second-copy.md), [612](bugs/bug-612-force-deletes-unseen-stopgap-log.md) and [614](bugs/bug-614-one-disk-for-good-after-upgrade.md). They had two causes.

- W6 let replies rest on one disk if the other "had failed". Four places defined that, each otherwise, and a lack of descriptors or room passed for it.
- Six places decided when a copy or a log might be deleted, and three of them were content with one successor.

## Options

| Option | Why not |
|---|---|
| Define a failed disk once, by its error | A full disk and a stall of 500 ms would still count, and neither loses data. The disk that is then lost is the first, which the promise covers. |
| Compare free room with the image's size before deleting an old copy | It only narrows the hole. |
| **No excuse, and `protocol::fate_of` for every deletion** | Chosen. |

## What it costs

- A missing witness and a second failed disk stop replies for a fill. With fewer than two disks that work and have room, they stop until that is mended. So `create` demands room on three hosts. Under `--overcommit` any disk that is not full counts, as for every other copy.
- A workload from 0.4.0 pauses for one fill as it gets its notaries.
- An old copy keeps its room until two other witnesses work, so its successor may first be filled on another host.
- One fault costs what it did. Over the simulator's first 5,500 seeds its longest pause was 618 ms before, and 618 ms after.

## A log whose image is gone

A primary does not learn that a dropped witness's disk was wiped, and goes on counting the log that leads from it. That stays so. ccr no longer deletes that image, so only a disk's fault can, and that is the one fault which the promise allows.
If the other disk were then lost too, the whole workload would go with it, whether or not the last replies had been held. To hold them would only let one failed disk stop a workload for a fill.

## Why the simulator had missed them

Its copies deleted themselves, with no host to ask, and its observer excused any failed write for 3 s. It also demanded nothing of a workload that had never had two witnesses.
Its hosts now call `fate_of`. At each release, swap and deletion, the observer takes away each witness's disk in turn, and rebuilds the last released entry from the rest.

## What it costs a reply

Nothing that shows. With this change and those to guests, gateways and the matcher, the worst p99 of four matchers was 3.6, 4.4 and 3.6 ms, against 0.5.0's 5.8, 4.5 and 4.2.
That is `bench/rack --guests 4 --resident 128MiB --seconds 6 --warm-up 3`, in turn on a quiet machine with 32 vCPUs. A whole rack and `redis-speed` were not timed.
