# Bug 651: a failing `dlopen` crashed after a failover

- **Found by:** a tester's script. It took a standby whose `--data` path had another length.
- **Cause:** libc keeps pointers to its search paths in RELRO, which each process fills for itself, while the paths are in the heap.
- **Fix:** The linker script puts those pointers among the globals.
- **Tests:** `test_each_link_line_outlives_a_failover`, whose program also searches its RELRO for pointers into the heap.
