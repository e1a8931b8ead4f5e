# Bug 13311: commands exited with 0 though their output's disk was full

- **Found by:** a model tester, with `ccr cp --follow NAME:FILE -`. `status`, `events` and `logs` did the same.
- **Cause:** any error on standard output passed for a reader that had left.
- **Fix:** every command fails at its end after any such error but `EPIPE`.
- **Test:** the end of `test_a_backup_that_was_overtaken_keeps_the_newer_one`.
