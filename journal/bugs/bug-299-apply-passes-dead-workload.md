# Bug 299: `apply` succeeded though a workload was only a record

- **Trigger:** etcd stalls during `apply`, so a record lands whose primary has given up. Or etcd goes back past a `delete`. A second `apply` said "unchanged", and exited with 0.
- **Cause:** it compared the file with etcd, and asked no host.
- **Fix:** it ends by asking after each of the file's workloads that existed, and fails for one that stays `down` or was deleted.
- **Not done:** it does not create such a workload again, since `down` may also be a wait for hosts that hold its state.
- **Test:** `HostsWord.ApplyFailsIfAWorkloadIsOnlyARecord`.
