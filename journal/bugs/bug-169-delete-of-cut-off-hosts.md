# Bug 169: `delete` succeeded while a workload that was cut off went on serving

- **Found by:** a model tester of the operator's tools.
- **Cause:** a host whose registration had lapsed counted as stopped.
- **Fix:** it fails unless the primary or a replica says that it has dropped its copy.
- **Test:** `HostsWord.DeleteFailsIfNeitherThePrimaryNorItsReplicaIsSeenToStop`. It fails without the fix.
- **Cost:** deleting a workload whose hosts are all off exits with 1, though it is deleted.
