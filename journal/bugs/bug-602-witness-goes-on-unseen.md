# Bug 602: in mid-upgrade, two frozen hosts served an older history

- **Found by:** a model tester of upgrades.
- **Trigger:** a gateway of 0.4.0 keeps a workload without notaries. Its primary and standby freeze, and the witness goes on with other hosts. Then etcd and that witness's disk go back, the later hosts stay away, and the frozen two wake.
- **Cause:** all three hosts of the old record answer, and none knows of a later one.
- **Fix:** [no reply is released under such a record](../one-protocol.md), and opening it takes every host of the cluster.
- **Tests:** `LegacyRecord.ItWaitsEvenForAHostThatItDoesNotName`, `test_nothing_opens_without_a_list_of_all_hosts`.
