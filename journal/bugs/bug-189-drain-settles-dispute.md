# Bug 189: `drain` chose between copies that differ

- **Found by:** a model tester of the operator's tools, by reading.
- **Cause:** such a workload is in sync, so it was moved. A switchover keeps the replicas' state, and a new replica the primary's.
- **Fix:** `drain` refuses until the operator has chosen.
- **Test:** `HostsWord.ADrainDoesNotChooseBetweenCopiesThatDiffer`.
- **Cost:** none.
