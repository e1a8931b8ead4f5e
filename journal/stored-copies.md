# Trusting a disk

On 0.3.2, a bit flipped in a running witness's `image` left the workload `protected` for good, even after `ccr verify` had reported it.
And a witness's folder that was put back by 1 s was served, if the gateways died too: a client that had been told 698 read 547.
`tests/system/test_stored_copies.py` has both, and variants. All of its cases fail on 0.3.2.

## Finding damage

Files were read back only by a restart or a merge, and under light load a merge is days away.

| Option | Why not |
|---|---|
| Repeat the check that opening makes | It holds one manifest for the whole pass, and so every segment written meanwhile: 34 minutes of log for a 16 GiB image. It reads the image through the open descriptor, so it misses a file that was removed, and skips the manifest and the record. |
| A thread and a pace for each copy | Twenty witnesses would load the disk twenty times as much |
| One cursor for each copy | A small image waits behind 1 GiB of log for two minutes |
| **One thread for the host, in slices, with a cursor each for the image, the log, and the two small files** | Chosen |

The pace, 8 MiB/s, is half of a gentle merge's. It was not tuned. The two small files are dropped from the page cache first, since the cache
would vouch for them. A slice that fails is read again, and a lack of descriptors or memory is not damage.

Damage takes the path of any failed store: the primary drops the witness behind a bridge, and the record keeps it as the lapsed one until its
successor is recorded. Replies wait for that, since a bridge is of no use without its witness's files, unless only `record` is damaged.
A witness fails only while it follows a live primary. Otherwise it may be the last copy, and a
restore needs neither its `manifest` nor its `record` from the disk. Damage that a restore itself meets fails the store at once.

`ccr verify` now also reads those two files, and no longer starts again when the damage that it found has moved the copy, which would have
ended in success. A replica whose digest differs from two that agree is replaced. If the primary is the odd one, nothing is: replacing both
replicas would destroy what may be the only good copies.

At first only the primary knew of a difference. If all three copies differed and the standby took over, it was `protected` with a witness of another state.

| Option | Why not |
|---|---|
| Refill the witness after every takeover | A resync for each failover, against a rare fault |
| Tell the standby in a heartbeat | A new field on the link, and a restore from the witness would not know |
| A flag in the record that only `verify` clears | The advised `ccr switchover`, to two replicas that agree, would stay `unprotected` |
| **The record holds the dispute, and which replicas agreed** | Chosen. A takeover ends it only if every recorded replica is among those. |

It is also recorded while an outvoted replica is still named, since that one could take over. `verify` answers once the swap is made.

A merge's scratch files had checksums already. The unnamed files to which a host spills more than 32 MiB of entries or output have none. They are
memory that the kernel may page out, and are trusted as swap is.

## Noticing a rollback

| Option | Cost | Why not |
|---|---|---|
| Raise etcd's floor every 100 ms | 10,000 writes a second at 1,000 workloads | And it notices nothing while etcd is down |
| A synced file for each copy | 200 syncs a second on a standby of twenty | They would queue in front of the witnesses' |
| One file for the host, replaced by a rename | Two syncs and a journal commit for each write | The same, and it fails on a full disk |
| **Two reserved files for the host, overwritten in turn** | One write and one sync every 100 ms | Chosen |

Measured on one shared machine with a loop device: 10.0 writes a second and 0.4% of a core under load, and no write while idle. A thousand notes
take 31 KB. A copy's thread hands its note over after its sends, and only if the lock is free.

A restore cannot wait for the other disks, since it is needed just when their hosts are gone. Nor does it know them: a takeover or a handback
has removed them from the record. So the note's host speaks up. It raises the floor in etcd, which a restore reads in its swap, and does so before
it listens, because a lone witness restores as soon as any host answers. A host with 1,000 notes had entered them all 2.1 s after its start,
and a restarted witness waits 4 s.

A floor alone misses a host that comes late, once the forked history has passed it. So the host also tells the primary, which compares the note
with what it inherited, as it does a gateway's greeting.

A note must never halt a sound workload. A recruit applies entries that are not released, and so does a deposed primary, so a standby notes only
while it is recorded and reconciled in the record's term. The simulator checks every note against what each later primary inherits.

## Checks of pages rest during a dispute

The independent check saw both good replicas refilled from a bad primary 0.5 s after `verify` had left the choice to the operator. A running check of the page had failed them, and it always believes the primary.
The host now leaves those checks out of its entries while a dispute is open. That works for old guests and old replicas too, which a switch in the guest or in the replicas would not.
A check that meets the page before any `verify` still sides with the primary, which is right for a store that the guest failed to declare, and wrong for a flipped bit.
