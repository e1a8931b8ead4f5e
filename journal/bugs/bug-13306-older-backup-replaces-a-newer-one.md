# Bug 13306: a slow backup replaced a newer one, and both exited with 0

- **Found by:** a model tester. A scheduled backup was slow, and a last one by hand ended first. The file then had the older state.
- **Cause:** a draft took the name of any file that was a backup.
- **Fix:** it replaces only the file that was there when it began, and checks that under a lock on the folder.
- **Cost:** of two that overlap the second to end fails, even if it is the newer. Nothing in the file says for sure when its command began.
- **Test:** `test_a_backup_that_was_overtaken_keeps_the_newer_one`.
