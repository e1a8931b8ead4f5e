# Bugs 736 and 737: programs and restores took gigabytes beyond `--memory`

- **How it showed:** a host with 512 MiB took 3.3 GiB when twelve guests of one 256 MiB program failed over, and 2.5 GiB to restore twenty guests of 16 MiB.
- **Fix:** [one account](../memory-account.md).
- **Test:** `MemoryBudget.*` and `test_workloads_share_one_copy_of_a_large_program`.
