# Bug 267: the move back ran a long callback again

- **Found by:** a model tester of the fix for [251](bug-251-long-callbacks-never-move-back.md), which caused it.
- **Cause:** that fix let the move begin amid a long callback. The switchover does not give up then, as was thought, so the new primary ran the callback from its start.
- **Fix:** long callbacks leave the wait before a move running, but it begins only at a look that finds the workload `protected`.
- **Test:** `test_a_workload_does_not_move_back_amid_a_long_callback` fails without the fix. The only host to move to returns after the callback has begun.
- **Cost:** a guest that is nearly always in a long callback moves back late.
