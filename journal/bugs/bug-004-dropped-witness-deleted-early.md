# Bug 4: a dropped witness was deleted before its successor was filled

- **Found by:** earlier checks.
- **Showed:** For the length of a resync, no disk held the workload.
- **Cause:** An admission removed any copy that the record did not name.
- **Fix:** It goes only once the primary releases with another witness ([deleting.md](../deleting.md)).
- **Test:** `test_a_dropped_witness_stays_until_its_replacement_is_filled` in `tests/system/test_keeping.py`.
- **Cost:** None beyond what that page records.
