# Bug 170: health checks hid a restore of a young etcd

- **Found by:** a model tester of the core.
- **Cause:** each poll of `/health` takes a raft entry and no revision. More polls than the snapshot has revisions erase the sign of a restore.
- **Fix:** the [roll call](bug-008-rolled-back-disk.md) keeps the old witness waiting for a host that knows better. What is left is the open part of [10](bug-010-restored-etcd-late-host.md).
- **Test:** `LateHosts.AHostsDiskShowsThatEtcdsFoldersWereRolledBack`, whose restore leaves no sign either.
- **Cost:** as for the roll call.
