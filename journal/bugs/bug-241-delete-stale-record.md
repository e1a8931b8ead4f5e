# Bug 241: `delete` could succeed on the word of hosts that the workload had left while it waited

- **Found by:** a model tester of the operator's tools, as a lead.
- **Cause:** it read the record, checked for up to 8 s that the primary could be reached, and then asked only that record's hosts whether they had stopped. It was shown with mock hosts, and not on a cluster.
- **Fix:** it removes only the record that it read, and otherwise reads again.
- **Test:** `HostsWord.DeleteTakesNoWordOfHostsThatAWorkloadLeavesMeanwhile` was seen to fail without the fix.
- **Cost:** a delete that meets a failover checks the new primary too.
