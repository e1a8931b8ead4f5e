# Disks count, not hosts

## The problem

Rule W6 puts each reply on two disks. After the first fix of [bug 606](bugs/bug-606-both-witnesses-on-one-disk.md), three things still went by hosts or by the moment:

- A second witness went on the first one's disk once a round had found no other, and then released replies.
- "The cluster has another disk" meant "one is listed now". Five seconds after its host died, the cluster looked like one that `ccr up` makes, where each host counts as a disk.
- A disk was a file system's number, or a partition's parent. Two btrfs subvolumes, or two logical volumes, passed for two disks.

A client was told 200, and after the loss of one disk force gave 100.

## The protocol

| Option | What happened |
|---|---|
| Only make `cleared_by` ask `are_apart` | Safe while both witnesses are in sync. But the primary still counted two sound witnesses, so its guest ran on with nothing released, and `status` named no cause. Once one left, a log on another disk released replies with no image beside it |
| Let a log stand in beside two witnesses on one disk | Not built. With two in the record no reply waits for a note and logs are deleted, and the log has no image anyway |
| **Count disks in `Cover`** | A witness on the first one's disk takes no place, so the ordinary search finds another. That deleted the step `kMoveApart`, `may_share_a_disk` and `has_witnesses_apart` |

If both witnesses turn out to be on one disk, the primary sets `doubled` to 0, as for a new workload. No swap can then drop either, so a successor sees the same in the record.

The simulator's observer now rebuilds each released entry without a whole disk, and `SharedDiskStorm` runs storms on two disks. It found two faults in the first version of this change:

- A standby that joined displaced a witness, and the workload never came back (3 of 300 storms).
- A laggard and a recruit on one disk joined in the same swap (1 of 1,000). So a joiner displaces any witness on its disk. 4,000 storms then passed.

## What a host remembers

| Option | Why not |
|---|---|
| A flag in memory | A restart forgets it |
| Each host's last device in a file | A device's name has the boot id, so after a reboot an absent host looks like a second disk |
| Groups in a file, learnt from any listing | etcd renews all leases when it starts. After a reboot the old entries stand for 5 s beside the new ones, with another boot id. A cluster of one disk would remember a second for ever, and never reply again |
| Groups that only grow | An operator who gives a host its own disk would never get it counted |
| Confirm by the notaries' beats, without waiting | The first beat takes a while. A second disk that died in that time would be forgotten, though it had a witness |

So sharing is believed at once, and being apart only of processes that answer with the boot that is listed. That takes at most ten requests, once in a host's life. Until they answer, the listing is believed while it lasts.

A file alone does not help a host that is new or wiped, or was idle while the other disk was there. So hosts publish what they know, and a witness's host learns it too.
That still left a cluster in which every host was idle: only copies asked for the listing, so a disk that died before the first `create` had never been seen, and replies rested on one. Now a host looks as it starts. If every host that it greets looked too, a fleet's start would cost 17 listings a host, so only those look that know less than the newcomer.
The price is that going back to one disk needs all hosts stopped at once. Replies are waiting then anyway.

A primary used to hear of a new host's disk up to a second after its witness had joined. Now it reads the entries of the record's hosts before a swap that names a new witness or boot. A takeover by the standby reads nothing more.

## What lies beneath a folder

A host publishes every layer, not only the lowest. The last release names only the top one, so during an upgrade two hosts on one logical volume would otherwise look like two disks, and be remembered so.
That was not enough for two old hosts on two volumes of one disk: the first new host remembered them as two disks, and after the last one's upgrade no reply came. Not to believe old hosts would bring bug 606 back while the one with a real second disk restarts. So a new host walks down from an old one's device, if they share a kernel. A subvolume or a dataset has no such path, so those clusters must stop all hosts to upgrade.

Loop devices are both: two images on one disk die together, and yet tests and trials use them as disks, because they can be cut off singly.
Never looking behind them misses a real case. Always looking makes such a cluster one of a single disk, where two hosts in one image are not kept apart. So they count as disks only where there are no two real ones.

NVMe namespaces of one controller are not joined: some clouds show separate volumes so.

Bind mounts, overlays and loop devices are tested on a real kernel. Device-mapper, md and ZFS are tested only against a made-up sysfs.

## What is left

- When a cluster of one disk gets a second while a workload has only one witness, a log on the new disk counts before an image is there. Until that fill ends, the cluster is as exposed as it was.
- Notaries on one disk count singly. If that disk is rolled back, that is several hosts' rollback, which promise 1 does not cover.
