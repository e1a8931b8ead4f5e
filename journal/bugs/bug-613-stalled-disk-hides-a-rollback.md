# Bug 613: in mid-upgrade, a stalled disk hid a witness's rollback

- **Found by:** a model tester of upgrades.
- **Trigger:** a workload has no notaries, and its primary's disk stalls. Power fails, and the witness returns without its last few replies.
- **Cause:** the fix of [bug 8](bug-008-rolled-back-disk.md) had each reply wait for a note on the primary's disk, but excused a disk that had stopped.
- **Fix:** [no reply is released under such a record](../one-protocol.md).
- **Tests:** `LegacyRecord.ServesNobodyUntilItIsOpened`, `test_one_note_or_floor_exposes_a_rolled_back_witness`.
