# Bug 715: handed-over workloads blocked all bases

- **Found by:** a tester's script, `archive-handed-over-workloads-block-bases`.
- **How it showed:** After four handed-over workloads had switched over, a fifth never got a base.
- **Cause:** Each waited for entries that are never shipped behind a mark, and kept one of the process's four turns.
- **Fixed:** No base is planned behind a mark. The wait ends at a mark or a claim, or after a minute in which the log has not grown.
- **Test:** `BaseSchedule.TakesAMergedImageWhenItCanAndReplaysOnlyWhenItMust`.
