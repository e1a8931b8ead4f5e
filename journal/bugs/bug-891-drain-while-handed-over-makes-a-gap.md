# Bug 891: a move between a hand-over and its take-back leaves a gap

- **Found by:** a tester's script, `archive-drain-while-handed-over-makes-a-gap`.
- **How it showed:** `replies` names a gap and exits 1, though no reply is missing.
- **Cause:** Old witnesses do not wait for the archive of a finished hand-over, and they had the empty entries behind its mark.
- **Fixed:** The mark has the count of all input and output. If the new witness begins at the same count, the trail has no seam there. `--until` still refuses a time in it, since timers may have run.
  Keeping the old witnesses would have made `drain` wait for an archiver that a handed-over site no longer runs.
- **Test:** `Marks.ShowThatAGapHadNoTraffic` and `Marks.HideNoGapThatHadSome`. `test_witnesses_may_move_before_a_take_back` plays it on a cluster, but can pass without the fix.
