# Bug 11901: a crash 5 ms after an acknowledgement halted the server

- **Found by:** a model tester. A thread acknowledged, waited by `usleep`, `poll` or `sched_yield`, and aborted. One good request had come before.
- **Cause:** that good request had delayed its own answer by 2 ms, so its place was passed over. A timed wait after an answer, and a yield, were never followed.
- **Fix:** nothing is passed over, and both are followed. See [one-deadline.md](../one-deadline.md).
- **Test:** `Shapes.ACrashIsUndoneAndBlamedOnItsClient`, with `sleep` and `yield`.
