# Bug 108: a fatal `ccr_on_close` and a dead gateway crashed the guest for ever

- **Found by:** a model tester of the gateway.
- **Cause:** the crash was blamed on connection 0, which the event that closed them all named.
- **Fix:** each close is an event ([107](bug-107-many-closes-count-as-hang.md)), and a second crash in a close forgets that connection. The runtime also names the
  connection of a close that a timer or another client asked for. The first try at that looped: the timer ran again before the abort did. So an abort now goes before the
  timer.
- **Test:** `test_a_dead_gateways_fatal_closes_end_and_leave_little_in_etcd`, for both runtimes, and `test_a_timer_is_not_blamed_for_the_closes_that_it_asks_for`.
- **Cost:** under runtime version 1, the timer or client that asked for such a close is still blamed.
