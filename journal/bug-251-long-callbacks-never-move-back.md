# Bug 251: a guest with regular long callbacks never moved back

- **Found by:** a model tester of the fix for [42](bug-042-failover-in-a-large-epoch.md), which caused it.
- **Cause:** a move back waits for some seconds of `protected`, and each long callback now began that wait again.
- **Fix:** it disregards long epochs, as commands do.
- **Test:** `test_a_long_callback_does_not_keep_a_workload_from_moving_back` fails without the fix.
- **Cost:** none. As before, a switchover that meets a long callback gives up, and is tried again later.
