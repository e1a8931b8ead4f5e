# Bug 139: the lines that explained a crash were missing from the log

- **Found by:** a model tester of guests.
- **Cause:** the host read a dead guest's pipe once, for 16 KiB of its 64.
- **Fix:** it reads until the pipe is empty.
- **Test:** `test_the_last_lines_before_a_crash_are_in_the_log`. Without the fix it finds 483 lines of 1,202.
- **Cost:** none.
