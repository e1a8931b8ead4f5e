# Bug 31: a host with two spare descriptors aborted

- **Found by:** earlier checks.
- **Cause:** a failure to make an event loop counted as a broken invariant.
- **Fix:** it refuses the copy ([running-out.md](../running-out.md)). At a limit on tasks, takeovers still wait.
- **Test:** `tests/ops/test_shortages.py`.
- **Cost:** a host takes no copy with under 64 descriptors left.
