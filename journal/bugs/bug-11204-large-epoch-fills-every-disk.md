# Bug 11204: a large epoch fills every disk

- **Found by:** a tester's script.
- **How it showed:** one pipeline of 300 reads of 1 MiB filled both witnesses' disks of 200 MiB, and no client was answered again.
- **Cause:** the primary passed on up to 4 GiB of one epoch's output, whatever the witnesses' room. An epoch that is not released cannot be merged.
- **Fix:** each witness [says what it can keep](../room-for-the-checkpoint.md). A callback that sends more is undone as a crash before any of its output is passed on, and the second time its client is reset.
- **Tests:** `test_replies_that_no_disk_can_take_cost_only_their_client`, `WhatTheWitnessesDisksCannotTakeIsUndone`, and the script in `tests/fixed_bugs`.
- **Its cost:** the limit is a quarter of the disk's share, so it also refuses some epochs that would have fitted.
