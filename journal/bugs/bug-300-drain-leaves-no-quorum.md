# Bug 300: a drained host was still needed for a failover

- **Cause:** with four notaries and no host to spare, a drained host kept its seat. `drain` let it go, because the other three were a quorum. But they were one only
  with the primary's host. If that died in the 10 s before the list shrank, no takeover could be sealed until one of the two returned.
- **Fix:** the primary drops a seat that is leaving, down to three, and `drain` waits for that. Where no primary can, `drain` counts the others without the primary's host.
- **Not at once:** it waits a second, in which a spare would answer, or every drain would cost two swaps. And it first drops any notary that is gone, since the one that is leaving still signs.
- **Test:** `test_a_host_that_drain_has_let_go_is_not_needed_for_a_failover`.
