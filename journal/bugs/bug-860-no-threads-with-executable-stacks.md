# Bug 860: a server that asks for an executable stack could start no thread

- **Found by:** trying the fix of bug 645 in a thread. `pthread_create` failed.
- **Cause:** libc then asks for `PROT_EXEC` on each thread's stack, which the layer refused.
- **Fix:** It is granted for a new stack.
- **Tests:** `test_a_nested_function_runs`.
