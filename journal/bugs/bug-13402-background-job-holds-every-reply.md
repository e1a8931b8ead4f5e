# Bug 13402: a background job held replies for 1.5 s

- **Found by:** a model tester, in [the new deadline](../one-deadline.md). Its thread paused for 1 ms between jobs.
- **Cause:** one nap made it a spinner, so its next job passed for a handoff.
- **Fix:** a thread that naps may keep others waiting for 100 ms, and only one that spins for longer.
- **Test:** its script in `tests/fixed_bugs`. The gate has none, since only a time shows it.
