# Bug 708: a forced recovery hid a gap

- **Found by:** a tester's script, `archive-forced-recovery-hides-gap`.
- **How it showed:** `--until` a time in the gap gave a count of 1 in place of 1000001, and `replies` exited 0.
- **Cause:** A run has one cause, and readers objected only to the cause `gap`.
- **Fixed:** Only a hand-over proves that nothing lies between two runs. Every other seam is a gap, and so is a new run that has no moment yet.
- **Test:** `ArchiveTest.AForcedRecoveryRepeatsNothingAndShutsOutTheOldGeneration`, `Times.BeforeAForcedTakeOverAreAGap`, `Times.OfAGapThatNothingFollowsAreNamed`.
