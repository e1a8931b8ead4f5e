# Bug 95: a restore from a slow disk started again for ever

- **Found by:** a model tester of disks.
- **Cause:** The new primary waited 60 s for the first message, and the witness sent none until it had read its whole log. An abandoned reading went on, and slowed the next. In the same way a restore gave up after 1.5 s if the witness's disk was slow to sync the new term.
- **Fix:** Each read that the witness begins may send a sign of progress, once a second, so the 60 s now bound one read. No side thread sends it, so a stalled disk still times out. The reading ends when its link does. A restore waits for the term for as long as the witness answers, unless a standby answers too, which can do better. `ccr status` says how much has been read, or how long a write has waited.
- **Test:** `tests/copy/restores_test.cpp`, `RestoreTest.SignsOfProgressMayComeBeforeAnyMessage`, and `AnyDisk.ARestoreWaitsForADiskThatIsSlowToTakeItsTerm`. The tester's script takes 90 s, so it was rerun only outside CI.
  Each of the three fails without its part of the fix.
- **Cost:** None. If either host runs 0.3.2, the old limit holds.
