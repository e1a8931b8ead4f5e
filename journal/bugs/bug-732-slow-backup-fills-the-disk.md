# Bug 732: a slow backup fills the disk

- **Found by:** a tester's script.
- **How it showed:** during a backup into a slow pipe, a witness of 40 MiB filled a disk of 700.
- **Cause:** a reader of an old manifest kept every later segment, though it reads none past its own epoch.
- **Fix:** it keeps only the log up to that manifest's replacement, and is cut off if [the disk runs short](../disk-budget.md). So is a scrub. A slow archive holds the guest back instead.
- **Tests:** `test_a_backup_that_stands_still_does_not_fill_the_disk` and `LittleRoom`.
- **Its cost:** on a disk without room for two images, a backup, a `verify` or an archive's base may fail.
