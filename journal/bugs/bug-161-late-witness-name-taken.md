# Bug 161: after etcd was lost, `apply` took the name of a workload whose witness booted late

- **Found by:** a model tester of the operator's tools.
- **Cause:** commands looked for lost workloads only among copies, and not in the last records on hosts' disks.
- **Fix:** such a record counts while any host that it names has not answered.
- **Test:** `HostsWord.AHostsLastRecordKeepsTheNameOfAWorkloadWhoseOnlyCopyIsAway`. It fails without the fix.
- **Cost:** if those hosts are gone for good, the name is free only after `ccr delete`.
