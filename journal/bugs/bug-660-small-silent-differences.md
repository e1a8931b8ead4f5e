# Bug 660: four calls of libc failed in a workload, and nothing said so

- **Found by:** a tester's script. `memalign(48, 96)`, `mallopt`, two entries of `getauxval` and `iconv_open` for Latin-1 worked only in the program by itself.
- **Cause:** The runtime was stricter than libc, and dropped the entries that pointed to its first stack. libc loads iconv's modules by an internal call.
- **Fix:** The first three work. A failed `iconv_open` leaves an event.
- **Tests:** `test_each_link_line_outlives_a_failover` and `Refusals.SoIsACharacterSetThatNeedsOne`.
