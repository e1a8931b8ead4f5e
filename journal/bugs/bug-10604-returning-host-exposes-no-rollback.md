# Bug 10604: a host that a forced opening left out named no loss when it returned

- **Found by:** a model tester.
- **How it showed:** a cluster of 0.4.0 whose witness had gone back was opened by force while two hosts were away. Their notes proved the loss, and nothing said so when they returned.
- **Cause:** only `ccr recover` read those notes, and nothing recorded how far force had gone on from. The command cannot: a witness reports no progress.
- **Fix:** the first primary stores its progress in etcd at its first release. A host with notes compares them with that, and logs an event. The key is the floor of the generation's id. Under its count, which two forced recoveries can share, it could have halted a sound workload.
- **Cost:** such a host reads the record until the workload is opened, at most once a minute in the end. It repeats the event at each start. An opening that 0.6.0 forced stored nothing, and is not judged.
- **Tests:** `test_a_host_that_force_left_out_names_the_loss_when_it_returns`.
