# Bug 606: both witnesses can lie on one disk

- **Found by:** a tester's script.
- **How it showed:** the primary's host and the far witness's kept their folders on one file system. The state was `protected`, and a power cut that cost that disk lost the workload.
- **Cause:** placement and rule W6 went by hosts, and nothing told them that two share a disk.
- **Fix:** each host publishes its kernel's boot id with the number of its folder's device, or of the whole disk for a partition. A stopgap log counts only on another disk than the witness's. A second witness goes on the first one's disk only if replies wait and no other has room. The state is then `unprotected`, and it moves when it can. If all hosts share one disk, they count as before, and `status` and `doctor` say so.
- **Tests:** `SharedDisk` in the simulator, `test_a_disk_that_two_hosts_share_is_lost`, and the mutation `take-each-host-for-another-disk`.
- **Cost:** if the primary, the standby and the last witness share a disk, and the cluster has another, replies wait for a fill. Hosts that share a disk list the hosts every 30 s, plus 0.6 s for each.
- **A wrong guess:** the first attempt let a far witness join on the home witness's disk, and moved the home witness afterwards. That ended the stopgap log, and so left replies on one disk for a whole fill.
- **Still open:** while the only host with another disk is away, a second witness is filled on the shared disk, and replies flow. A power cut that costs that disk then loses them. A model tester found it, and `tests/open_bugs/bug_606_only_other_disk_is_away.py` shows it.
  `may_share_a_disk` allows that after one failed round, `SecondDisk::cleared_by` compares hosts, and `has_another` counts only listed hosts.
  A fix that was not built: use `are_apart` in `cleared_by`, reduce `may_share_a_disk` to `cover.witnesses > 1`, and remember that another disk was seen.
- **What is left:** ccr cannot see through LVM, a hypervisor or a network to a shared device. A host of 0.5.0 names no device, and counts as having its own.
