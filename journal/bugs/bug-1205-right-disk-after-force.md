# Bug 1205: after force took a disk's old snapshot, the right disk was deleted or halted the workload

- **Found by:** a model tester of the core.
- **Trigger:** a host is started on an old snapshot, and force goes on from its witness. The operator later finds the right disk, and starts the host on that.
- **Cause:** both folders have one id, which the forced record names. So the right one took that record and joined the new history. It was deleted as too old, or halted the primary as being ahead.
- **Fix:** the folder that force took reads the forced record before any primary is named. So one that still has an earlier generation's record by then is passed over: kept, reported, and lost as far as a restore is concerned.
  Until it has read the record, it ignores a term that only force could have led to.
- **Not chosen:** a mark that the command writes into the folder. The record is such a mark already.
- **Test:** `test_the_right_disk_is_kept_if_it_turns_up_after_force_took_its_snapshot`.
