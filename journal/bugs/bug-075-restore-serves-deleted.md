# Bug 75: after a restore of etcd, a deleted workload answered its namesake's clients

- **Found by:** a model tester of the operator's tools.
- **Cause:** its old witness took the restored record for current.
- **Fix:** that of [10](bug-010-restored-etcd-late-host.md). `recover` then prefers the workload that hosts still remember, and sets the other aside.
- **Test:** `test_a_deleted_workload_does_not_get_its_port_back`.
- **Cost:** a new key, `set-aside/ID`.
