# Bug 8: a rolled-back witness served an older history

- **Found by:** earlier checks.
- **Cause:** only gateways and a floor in etcd remembered how far output was released.
- **Fix:** hosts also note that on their disks ([stored-copies.md](stored-copies.md)), and both scripts now pass.
- **Test:** `test_any_other_disk_exposes_a_rollback`, and `test_a_disk_that_returns_late_still_exposes_a_rollback`.
- **Cost:** a synced note on each host, off the reply's path.
- **Still open:** a restore waits for no absent host, so the older history is served until one that knows returns.
  `OpenBug.Number8ADiskIsRolledBackWhileAllWhoKnowAreAway` shows it.
