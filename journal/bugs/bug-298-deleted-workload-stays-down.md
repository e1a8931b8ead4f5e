# Bug 298: a workload that had moved and was deleted showed as `down` for good

- **Trigger:** etcd is lost before a former host has seen the tombstone, and that host's note names another that never returns.
- **Cause:** only etcd knew of a deletion. The note then looked like that of a live workload whose copies were away.
- **Fix:** `delete` tells the notaries, and every other host that has been one, and they remember it for good. One such word is enough for `status`, `create` and `recover`.
  Notaries alone would have made this worse, since a dismissed one keeps its last record for good.
- **Test:** `test_a_workload_that_moved_and_was_deleted_is_not_listed_once_etcd_is_lost`.
- **What remains:** a workload that is deleted while the cluster still has a daemon of 0.4.0 has no notaries. Deleting it again clears it.
