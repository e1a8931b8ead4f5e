# Bug 653: `backtrace` crashed a server after a failover

- **Found by:** a tester's script. The request got SIGSEGV at an address on the first process's stack.
- **Cause:** The first thread's unwind information led back to the stack that Linux had given that process.
- **Fix:** The chain ends where libc starts.
- **Tests:** `test_each_link_line_outlives_a_failover`.
