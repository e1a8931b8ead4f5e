# Bug 14: one wrong reading of the wall clock lasted for ever

- **Found by:** earlier checks.
- **Cause:** the guest's clock followed its host's, and never goes back.
- **Fix:** it follows the time that hosts agree on ([clock.md](../clock.md)).
- **Test:** `tests/system/test_clocks.py`.
- **Cost:** guests need a rebuild.
