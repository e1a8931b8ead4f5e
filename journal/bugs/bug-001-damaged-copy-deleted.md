# Bug 1: one flipped bit made a host delete the last copy

- **Found by:** earlier checks.
- **Showed:** After all hosts restarted, a witness with a damaged file was gone within 3 s.
- **Cause:** A failed open deleted the folder, expecting a primary to fill another.
- **Fix:** `host::Custody` keeps it, names it, and tries it again ([deleting.md](../deleting.md)).
- **Test:** `test_a_damaged_witness_is_kept_and_named_and_serves_once_it_is_mended` in `tests/system/test_keeping.py`.
- **Cost:** None beyond what that page records.
