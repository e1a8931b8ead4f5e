# Bug 10603: an address served on from an older history that a client had disproved

- **Found by:** a model tester.
- **How it showed:** all disks went back to one snapshot. A client that had been told 201 was reset, and the others were served a count of 1 under `protected`.
- **Cause:** a peer that was ahead was only noted, and only once its reset was released, when the guest could have resumed.
- **Fix:** the primary hears of it at once. If every witness had restarted and the guest still waits out the outage, it halts the workload and names that client. Later, or with a witness that ran on, a halt would save nobody and any client could cause one.
- **Cost:** just after a power cut, a client that lies can make an operator decide. A successor at first lacked the doubt ([bug 13901](bug-13901-second-fault-hides-a-rollback.md)).
- **Tests:** `test_clients_expose_disks_that_have_all_gone_back`.
