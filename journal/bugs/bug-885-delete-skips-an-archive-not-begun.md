# Bug 885: `delete` skipped an archive that had not begun

- **Found by:** a tester's script, `archive-delete-skips-an-archive-not-begun`.
- **How it showed:** The store was away as a successor's archiver started. `delete` exited 0, and all 301 of its replies were lost.
- **Cause:** The fix of bug 698 waited only for archives that had an object of that workload.
- **Fixed:** Commands and witnesses wait for every archive that is listed.
- **Test:** `test_delete_waits_for_an_archive_that_has_not_begun`.
