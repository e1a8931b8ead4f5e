# Bug 616: apply made an empty workload before its hosts were listed again

- **Found by:** a tester's script.
- **How it showed:** Just after etcd was replaced, `apply` exited 0, and a client read an empty store in place of its own.
- **Cause:** `create` and `apply` ask the listed hosts whether they hold the name, and the workload's own hosts were not listed yet.
- **First fix:** The first such command with a new or restored etcd waits 10 s. Hosts that were later than that still lost.
- **Fixed:** Hosts remember each other's names on disk. Each reads the list as it starts, and a new one makes itself known to up to 16 others. After its wait, the command asks all listed hosts, and refuses while any host that they know is absent. `--forget-absent-hosts` is the way out.
  Each command does so again until one has seen that etcd lacks no workload, since the hosts might leave again before `recover`.
  Having each host poll the list would cost etcd the square of their number.
- **Cost:** A host that was retired is remembered, and needs that flag after each loss of etcd. Until all workloads are recovered, each `create` waits 10 s.
- **What [no fix](../where-no-fix-exists.md#616-a-cluster-of-empty-hosts-looks-new) can see:** that a cluster is not new, while every host that is present is new or empty. A host of 0.5.0 remembers nobody either.
- **Test:** `test_create_waits_for_every_host_that_is_remembered`.
