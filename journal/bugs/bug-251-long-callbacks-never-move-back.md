# Bug 251: a guest with regular long callbacks never moved back

- **Found by:** a model tester of the fix for [42](bug-042-failover-in-a-large-epoch.md), which caused it.
- **Cause:** a move back waits for some seconds of `protected`, and each long callback now began that wait again.
- **Fix:** long epochs no longer end that wait.
- **Test:** `test_long_callbacks_do_not_keep_a_workload_from_moving_back` fails without the fix.
- **Cost:** its first form caused [bug 267](bug-267-move-back-reruns-callback.md).
