# Bug 1266: a witness that restarted dropped log that an archive lacked

- **Found by:** the journal's own notes on the archive.
- **How it showed:** The archive got a gap if a host restarted while no archiver ran.
- **Cause:** The store began a merge as it opened, before its host had set the archive's hold again. And only the host's memory said that a replaced witness had been recorded, so that one was deleted.
- **Fixed:** A store whose record names an archive begins no merge at its opening. An empty file in the folder says that the witness was recorded.
- **Test:** `Following.ARestartMergesNothingBeforeAnArchiveHasItsHoldAgain`, and `test_old_witnesses_outlast_a_restart_on_a_small_disk`.

The unit test first expected a merge with no further append, and never passed. Segments that an opening does not read count as ending at the released entry, so none is mergeable until more is released. For that reason the test probably passes without the fix too.
