# Bug 181: a switchover of a drained, halted workload did not return

- **Found by:** a model that read the code, and then on a cluster.
- **Cause:** the command waited for the new primary to release output, and then for `protected`. A suspended workload moves, and stays `down`. `verify` had the same wait after a move.
- **Fix:** for such a workload, both wait until it is in sync.
- **Test:** `test_a_drained_halted_workload_is_switched_over`.
- **Cost:** none.
