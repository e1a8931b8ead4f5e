# Bug 889: a late start by 0.5.0 passed for whole

- **Found by:** a tester's script, `archive-late-start-of-050-passes-for-whole`.
- **How it showed:** `replies` for a time before such an archive began exited 0.
- **Cause:** 0.5.0 gave any first run the cause that now means the workload's start.
- **Fixed:** That cause counts only in a header with the new fields.
- **Test:** `ArchiveTest.TheSampleWithPiecesStillOpens`.
