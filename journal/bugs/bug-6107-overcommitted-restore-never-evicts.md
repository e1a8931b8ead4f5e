# Bug 6107: with `--overcommit`, a workload that was down never evicted

- **Found by:** a model tester.
- **Cause:** such a host admits a restore if one block is free. So placement never failed, and never came to [eviction](../eviction.md). The restore ran out of memory, and was placed there again.
- **Fix:** the host remembers for a minute how far that restore got. The workload's next images there reserve as much, so they are refused, and then evict. That is a true lower bound, and it only grows.
- **Not chosen:** to evict as the image grows. A workload that can never fit would evict every standby at each try. And a size from the witness's manifest is too large for a sparse image, which would refuse restores that fit.
- **Test:** `test_a_restore_that_has_run_out_of_memory_evicts_though_hosts_overcommit`.
