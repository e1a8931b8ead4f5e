# Bug 1273: a running archiver undid `--forget`

- **Found by:** a tester's script, after the fix of bug 1269. With the store away, `drain` refused again within 12 s.
- **Cause:** `archive --all` enlisted a workload after each failure, so that a refusal would show as a lag.
- **Fixed:** It does that only if it has never enlisted that workload, nor seen it enlisted. An archiver that works, or a new command, still makes the archive expected again.
  An earlier try at this was dropped, since its cluster test timed out for a cause that was not found.
- **Test:** `test_an_archiver_of_all_that_fails_does_not_undo_forget`.
