# Bug 104: one client's crashing requests filled etcd

- **Found by:** a model tester of field conditions.
- **Cause:** each crash wrote three events, and swapped a record that listed up to 64 closed connections: 23 KB in all.
- **Fix:** a host writes 100 events of one kind for a workload, and then one in 30 minutes, and of all kinds 1,000 and then one in 10 minutes. A closed connection leaves
  the record once the guest has consumed its abort. A backoff between restarts was rejected, since it would let one client pause everybody.
- **Test:** `EventRation.*`, the scenario `Crashes.LeaveOnlyTheLastCulpritsInTheRecord`, and `test_a_dead_gateways_fatal_closes_end_and_leave_little_in_etcd`.
  Each fails without its part of the fix.
- **Cost:** the events of a flood are only in the host's log. Each crash still costs one swap, which only etcd's compaction gives back.
