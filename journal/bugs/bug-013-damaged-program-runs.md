# Bug 13: a stored program with a flipped bit ran

- **Found by:** earlier checks.
- **Cause:** its hash was checked only on arrival.
- **Fix:** it is checked before it runs, and fetched again.
- **Test:** `test_a_standby_fetches_a_damaged_program_again`.
- **Cost:** one hash for each start.
