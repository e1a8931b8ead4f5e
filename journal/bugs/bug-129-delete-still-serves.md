# Bug 129: `delete` succeeded while the workload went on confirming writes

- **Found by:** a model tester of the operator's tools.
- **Cause:** it did not check that the primary had stopped.
- **Fix:** it changes nothing while a running primary's host does not answer, and fails while a host keeps its copy.
- **Test:** `HostsWord.DeleteFindsWhatEtcdHasLostAndFailsWhileAHostStillHasIt`.
- **Cost:** up to 8 s after the primary's host has died.
