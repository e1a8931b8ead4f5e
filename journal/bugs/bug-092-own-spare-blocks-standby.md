# Bug 92: a workload's own dropped copy kept its new standby out

- **Found by:** a model tester of replication.
- **Showed:** On hosts with memory for one copy, a switchover or a short pause left the workload unprotected for good.
- **Cause:** Placement counted the dropped copy's memory, so the host that would have reused it was never asked. That copy in turn waited for protection.
- **Fix:** A host publishes its spares, and placement does not count a workload's own.
- **Test:** `test_protection_returns_after_a_switchover_and_after_a_pause` in `tests/system/test_tight_hosts.py`.
- **Cost:** A new field in a host's registration, which 0.3.2 ignores. The resync starts up to a second later than on a roomy host.

Asking full hosts last would need no field, but each try would send the program to every full host of a fleet.
