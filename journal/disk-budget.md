# One budget for a host's disk

Witnesses filled disks that had ample room for their images: bugs [728](bugs/bug-728-own-log-fills-every-disk.md), [730](bugs/bug-730-full-of-merged-log-never-reopens.md) and [732](bugs/bug-732-slow-backup-fills-the-disk.md).
Only a merge frees log, and a merge first needed room for a second image. So a disk that had filled stayed full. "Is there room?" had twelve formulas, and none knew of another.

`DiskBudget` is now the only reader of free space. [The manual](../docs/formats/witness.md#room) has its rule. Z is the compressed image, and L the log.

## What to reserve

The first design reserved a whole next image for each witness. Every variant of it had a cliff. These were worked out on paper, but for the first.

| Reserve | What goes wrong |
|---|---|
| Z for each witness. An earlier patch did this, and passed its unit tests | Hundreds of idle witnesses throttle the busy one on a disk that is half empty. The patch capped a reserve at eight times the log, which is a guess |
| The largest Z, and one merge at a time | An image that cannot fit must not count, or its neighbours stall. So the reserve vanishes just when the disk is fullest |
| Z + L, since the image may gain as much as the log has | An archive's hold of 1 GiB then needs 2 |
| Each workload's whole memory | A matcher of 14 GiB has an image of 1.5 GB |
| **Two segments and one stripe: at most 40 MiB** | Chosen. It needs a merge that fits in that much |

Two changes make any merge fit:

- **Steps.** The manifest could already say that some blocks are as of a later entry, for fills. A merge now saves such a manifest whenever its room is used up, and frees the blocks that it has replaced. No format changed, so older releases read it.
- **Bites.** A merge takes no more log than half of the free space, since the image may grow by as much. Each bite makes room for a larger one.

So a witness needs Z + 30 MiB to run at all, where it needed 4 Z and three log limits. At 3 Z + 512 MiB a merge starts when L is about Z / 2 + 110 MiB.

## How the log is held back

| Option | Why not |
|---|---|
| The log's writer waits for its next segment | A restore's new term would queue behind that batch |
| The budget fails the append, as a full disk would | A failed store serves no archive, so an archive's hold could never end |
| The usual trickle of one entry each 100 ms | It eats the reserve during a long merge |
| **No credit at all** | Chosen. The store stays alive, and the primary treats it as any slow replica |

Credit is withheld only while something will free room: a merge on that disk, or the reader of a hold. Otherwise the log takes what there is, as before, so a disk that others have filled stops nothing early.

The earlier patch dropped an archive's hold on a short disk, which gave the archive a gap. Now the hold stays. A held witness stops at an eighth of its held log, before its neighbours must. That showed that `archive --forget` never released a hold, which had not mattered while holds only lapsed.

## What `create` checks

The aim was to check 3 Z + 512 MiB. But Z is unknown then. With the memory in its place, a matcher of 16 GiB would need 48 GiB where it uses 5. With 0, hosts with a small `--log-limit` and a disk of 400 MiB, which the manual allowed, would be refused.
Asking for 64 MiB beyond the memory was tried, and refused a `--disk` that had always worked. So it checks, as before, for the whole uncompressed image. That now is enough never to stop, since about 30 MiB of it are not heap.

Z is known once the witnesses are filled. So each host adds up the rule for its own, and `create` at its end and `doctor` name what a disk lacks. That is a warning: below the rule a busy guest is only slower, and an idle one needs none of the 512 MiB.

## What it does not do

- `create` reserves nothing for an image's growth, so images that all grow can still outgrow a disk.
- Hosts that share a disk see each other's files, but not each other's reserves.
- A restore is never cut off.
- An old copy no longer counts against `--disk` while it waits for its successor (bug [801](bugs/bug-801-old-copy-blocks-its-successor.md)). A file system with room for only one image still keeps that successor out.
