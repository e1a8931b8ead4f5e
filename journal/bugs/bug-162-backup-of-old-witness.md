# Bug 162: `backup` read a superseded witness after a restore of etcd

- **Found by:** a model tester of the operator's tools.
- **Cause:** it trusted the restored record, and the fix of [148](bug-148-backup-fails-when-halted.md) let that witness answer.
- **Fix:** after etcd has gone back it reads the witness that `recover` would take. A witness behind the floor, as after a rollback, is refused too.
- **Test:** `test_an_old_witness_waits_for_the_hosts_that_know_better`, and `test_any_other_disk_exposes_a_rollback`.
- **Cost:** such a backup needs all of the record's hosts.
