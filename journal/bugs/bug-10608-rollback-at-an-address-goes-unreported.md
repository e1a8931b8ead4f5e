# Bug 10608: a rollback at an address was not reported if its client had connected since

- **Found by:** a model tester.
- **How it showed:** a client that had been told 201 was reset as a stranger. No event or counter told of it.
- **Cause:** only connections in the table could count as a rollback.
- **Fix:** after a restore from witnesses that have all restarted, data on an unknown connection leaves an event, for the first sixteen. It halts nothing, since a client may write to a connection that was reset long ago. An epoch in each first sequence number would prove more, but would make those numbers easier to guess, and any stranger could then halt a workload.
- **Cost:** an event may follow a power cut that lost nothing.
- **Tests:** `test_clients_expose_disks_that_have_all_gone_back`.
