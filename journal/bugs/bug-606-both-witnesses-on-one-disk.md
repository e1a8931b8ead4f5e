# Bug 606: both witnesses can lie on one disk

- **Found by:** a tester's script.
- **How it showed:** the primary's host and the far witness's kept their folders on one file system. The state was `protected`, and a power cut that cost that disk lost the workload.
- **Cause:** placement and rule W6 went by hosts, and nothing told them that two share a disk.
- **First fix:** each host publishes its kernel's boot id with the number of its folder's device, or of the whole disk for a partition. A stopgap log counts only on another disk than the witness's. A second witness goes on the first one's disk only if replies wait and no other has room. The state is then `unprotected`, and it moves when it can. If all hosts share one disk, they count as before, and `status` and `doctor` say so.
- **Tests:** `SharedDisk` in the simulator, `test_a_disk_that_two_hosts_share_is_lost`, and the mutation `take-each-host-for-another-disk`.
- **Cost:** if the primary, the standby and the last witness share a disk, and the cluster has another, replies wait for a fill. Hosts that share a disk list the hosts every 30 s, plus 0.6 s for each.
- **A wrong guess:** the first attempt let a far witness join on the home witness's disk, and moved the home witness afterwards. That ended the stopgap log, and so left replies on one disk for a whole fill.
- **What that left:** while the only host with another disk was away, a second witness was filled on the shared disk, and replies flowed. A model tester lost 100 of 200 so. A prototype that remembered the other disk in memory lost them after a restart.
- **Fix:** two witnesses count only on two disks, and hosts keep what they have learnt in `known-disks`. They also look beneath volumes, subvolumes, overlays and loop devices. [Disks count, not hosts](../shared-disks.md) has the options.
- **Its tests:** `SharedDiskStorm`, `Disks.*`, `Devices.*`, `tests/system/test_shared_disks.py`, and four more mutations.
- **What the fix broke:** a rolling upgrade on one machine ended with no replies, for good. A host of 0.5.0 names only its topmost device, so it passed for a second real disk, and that was remembered. Newer hosts now look beneath such a device. A subvolume's number leads nowhere, so that proves a second disk only from another machine. The black box's `upgrade` scenarios found it.
- **What is left:** ccr cannot see through a hypervisor, a RAID controller or a network. A host of 0.5.0 names no device, and counts as having its own.
