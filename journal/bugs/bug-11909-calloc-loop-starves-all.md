# Bug 11909: a thread that looped over `calloc` kept clients waiting for 3.4 s

- **Found by:** a model tester. It happened once, as the thread began.
- **Cause:** its allowance was counted in turns, and those were long.
- **Fix:** the deadline is a time. See [one-deadline.md](../one-deadline.md).
- **Test:** its script in `tests/fixed_bugs`. The gate has none, since only a time shows it.
