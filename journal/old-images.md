# Keeping good copies

A matcher of 14 GiB was unprotected for 24 s after a switchover, and for 20 to 30 s after its standby's daemon was patched. Both times a nearly equal image was at hand.
Placement did not look for it, a daemon's images died with it, and an image that was reused had every page hashed at both ends.

## How an old image comes back

| Option | Against it |
|---|---|
| Hash both images, as 0.4.0 does | A pass over each: 26 s of CPU for 16 GiB, and 5.8 s on six cores |
| The old primary turns into a laggard, and is sent the entries that it lacks | It may have run past the last released epoch, and nothing can undo that once its guest has ended. A takeover would also name one more copy, whose content nobody has checked |
| **It is an ordinary recruit, and both ends say which pages they have changed since a moment that they share** | Each must note pages while they are apart |

The last changes no rule of the protocol. The recruit is recorded only after its fill, by the same window as any other, and a false suspicion, a switchover, a handover and an upgrade all take the one path.
A moment is an entry's index and checksum, with the spec's `conversion`, since an upgrade goes on from the same position with another image.
The pages come from entries' outlines, so the guest does no extra work. A primary notes them only while it has no standby that answers.

Whenever anything is in doubt the lineage is empty, and the hashes are compared as before. That is so after `verify` has found a difference, since a missed store is in no entry, and for a standby with over 8 MiB left to apply.
The cluster test first failed for that last reason, on a starved machine, just after its guest had written 48 MiB.

## Where the standby goes

After a switchover the new primary waits up to a second for the old one's image.
An old image ranks above load, and above sparing a host for another role. At first it ranked below that, and a switchover left the old primary's host empty for the primary's sake.

We first did the same for a primary that had fallen silent, since a false suspicion leaves a good image. But a primary also falls silent on purpose, when no gateway reaches it.
With both hosts cut off from the gateways, each made the other its standby, and they took turns for 90 s while a spare that the gateways reached stood empty.
For a while a deposed primary's host was therefore the last choice. Then a stall of 200 ms sent a whole image to a spare host (107% in `bench/faults primary/stall-200`).
But the two cases do differ: one that falls silent on purpose says `stuck` in its heartbeats. Any other is now awaited like a laggard, for 1.1 s, and that row sends 3%.
The price is that a real death is repaired that much later. So the wait is no longer than a fill would take at 100 MB/s, and a refused dial ends it.

A host that `--standby` names still comes first. So a switchover from a primary whose standby was a stand-in fills the named host from nothing.
Taking the old image first would protect sooner, and then move the standby once more. That is not built.

## Patching a host

Passing a live primary to a new daemon would mean passing its guest, its links and its log. A switchover already moves one in tens of milliseconds, so the old daemon switches over, and hands over only memory and lineages.
It tells each primary to expect it back, which would otherwise place a standby elsewhere within 100 ms.
No recovery can use an old image. So the handover is refused while a copy in memory follows no primary, which the first version overlooked.

## Figures

From `bench/full-size --size 1434MiB --rate 5000`, with the whole cluster on four cores of a busy machine. Each is one run.

| Until protected, after | Seconds |
|---|---|
| The standby's death, with a fill from nothing | 1.7 to 1.8 |
| A switchover | 0.30 |
| A switchover, where `--standby` names a third host | 2.6 to 2.7 |
| `ccr host --take-over` of the standby's host | 0.61 |

## The settings of 0.6.0

If a deposed primary's host is back within 1.1 s, it takes the new standby, and is sent only the pages that differ. For an image under 110 MB ccr waits less: 10 ms for each MB.
