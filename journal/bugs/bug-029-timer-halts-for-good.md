# Bug 29: a timer that crashed halted its workload for good

- **Found by:** earlier checks.
- **Cause:** every restart fired it again.
- **Fix:** `recover --cancel-timer`, and a halted workload can be drained ([guest-bugs.md](../guest-bugs.md)).
- **Test:** `test_a_halted_workload_is_backed_up_and_restarted_without_its_timer`, and `test_a_halted_workload_is_drained`.
- **Cost:** none.
