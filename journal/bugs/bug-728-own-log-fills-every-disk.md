# Bug 728: ccr's own logs fill every disk

- **Found by:** a tester's script.
- **How it showed:** three workloads each overwrote 2 MiB, on empty disks of 600 MiB. Their replies stopped for good.
- **Cause:** no merge began before the log had half of its limit of 1 GiB, however little room was left.
- **Fix:** [a budget for the disk](../disk-budget.md) starts merges by the free space, and a merge needs no room for a second image.
- **Tests:** `test_a_log_whose_limit_is_beyond_the_disk_does_not_fill_it` and `LittleRoom`.
