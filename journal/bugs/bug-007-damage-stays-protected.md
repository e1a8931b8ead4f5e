# Bug 7: a running witness's damage went unnoticed

- **Found by:** earlier checks.
- **Showed:** Status stayed `protected`, even after `verify` had reported it.
- **Cause:** Only a restart or a merge read the files back, and `verify` changed nothing.
- **Fix:** A scrub reads them at 8 MiB/s, and known damage replaces the copy ([stored-copies.md](../stored-copies.md)).
- **Test:** `test_the_scrub_replaces_damaged_witnesses` and `test_verify_reports_damage_and_replaces_the_copy` in `tests/system/test_stored_copies.py`.
- **Cost:** None beyond what that page records.
