# Bug 25: one key in etcd destroyed every copy

- **Found by:** earlier checks.
- **Showed:** A tombstone that was written with `etcdctl` made every host delete its copy, the witness's folder included.
- **Cause:** Any value under `tombstones/ID` counted as a delete.
- **Fix:** `ccr delete` signs the tombstone with the cluster's secret, under `signatures/ID`. Without that the workload stops as in a power cut: its folders stay, `ccr status --hosts` names them, and it comes back once the key is removed.
- **Test:** `test_a_tombstone_without_the_secret_stops_a_workload_and_destroys_nothing` in `tests/system/test_custody.py`.
- **Cost:** One more key for each delete. An operator must remove the folder after a delete by a command of 0.3.2, and on a host that was away from before a delete until after a change of the secret.

Ignoring an unsigned tombstone would keep the copies in memory too. But a delete by 0.3.2 during an upgrade would then hold their memory for good, and `recover --all` would take the workload for lost.

The fix first leaked 32 bytes when etcd's address was wrong, by returning from inside a `new` expression. `DirectoryConfig.MistakesAreNamed` showed that under ASan.
