# Bug 626: with `-lc`, a guest's `calloc` gave memory outside its image

- **Found by:** a tester's script. The guest was `protected` and passed `verify`. After one failover every request crashed.
- **Cause:** libc's `malloc.o` came before the runtime's, and of two weak definitions the first wins. libc's allocator took its arena before the sandbox closed.
- **Fix:** The linker script gives each allocation function to the runtime wherever libc's would have it. The host [refuses](../confinement.md) a guest that was built so already.
- **Tests:** `test_each_link_line_outlives_a_failover` and `Confinement.*`.
