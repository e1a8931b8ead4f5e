# Bug 265: `backup` did not warn of a difference that a restored etcd had forgotten

- **Found by:** a model tester of the operator's tools, by reading.
- **Cause:** it took the witness from the hosts' newest record, but the dispute from etcd's old one.
- **Fix:** both come from the newest.
- **Test:** `HostsWord.BackupWarnsOfADifferenceThatEtcdHasForgotten` was seen to fail without the fix. It has a real etcd, and hosts that are mocks.
- **Cost:** none.
