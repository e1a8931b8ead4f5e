# Bug 106: after a restore of etcd, `recover` found no copy of a re-created workload

- **Found by:** a model tester of the operator's tools.
- **Cause:** it looked for copies by the id in the restored record.
- **Fix:** it gathers every id that etcd or a host knows.
- **Test:** `Rivals.ADeletedWorkloadGivesUpItsNameOrPortThoughABackupHasIt`.
- **Cost:** none.
