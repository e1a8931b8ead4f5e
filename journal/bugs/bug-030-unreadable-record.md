# Bug 30: one unreadable record failed commands for every workload

- **Found by:** earlier checks.
- **Cause:** a listing failed as a whole.
- **Fix:** each record is read by itself, and `recover` rebuilds one that cannot be.
- **Test:** `test_an_unreadable_record_stops_only_its_workload`.
- **Cost:** none.
