# Bug 14601: on a busy host, a new primary gave way while its filter was being loaded

- **Found by:** `test_a_host_needs_only_the_units_capabilities_and_names_one_that_it_lacks`, once, on a crowded machine.
- **Seen:** a switchover with no fault, in the middle of `ccr create`, which then failed.
- **Cause:** a primary gives way after 300 ms in which it cannot serve its address. The first loading of its filter counted, and takes 280 ms of CPU.
- **Fix:** those 300 ms begin when that loading has ended.
- **Cost:** a primary whose first loading hangs in the kernel stays.
- **Test:** none forces a slow loading. That test shows it only by chance.
