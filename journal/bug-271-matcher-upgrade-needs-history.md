# Bug 271: a small matcher's upgrade fails unless `--history` is repeated (open)

- **Found by:** a model tester of the matcher.
- **Cause:** the new program allocates the default history of 32 MiB before it loads the saved one. With 24 or 34 MiB of memory the upgrade is refused, and with 36 it passes. The old program goes on.
- **Fix:** none was tried.
- **Test:** none yet.
