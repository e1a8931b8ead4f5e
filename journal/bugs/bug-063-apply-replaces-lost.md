# Bug 63: after etcd was lost, `apply` served an empty workload under the same name

- **Found by:** a model tester of the operator's tools.
- **Cause:** only etcd was asked whether a name or port is free.
- **Fix:** `create` and `apply` ask the hosts too.
- **Test:** `HostsWord.ApplyPutsNothingInThePlaceOfAWorkloadThatEtcdHasLost`.
- **Cost:** one request to every host.
