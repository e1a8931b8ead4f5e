# Bug 662: a server linked with `--wrap=malloc` could not start

- **Found by:** a tester's script. `create` said that it had its own `malloc`.
- **Cause:** The runtime's test for that was wrapped too.
- **Fix:** The linker script says whose `malloc` was linked.
- **Tests:** `test_each_link_line_outlives_a_failover`.
