# Bug 11902: a crash behind a spinner that backs off, or behind six stages, halted the server

- **Found by:** a model tester. The last stage aborted at once.
- **Cause:** a thread that napped was no longer a receiver of handoffs, and there were five rounds at most.
- **Fix:** naps of up to 1 ms count as spinning, and there is a round for each of up to 16 stages. See [one-deadline.md](../one-deadline.md).
- **Test:** `Shapes.ACrashIsUndoneAndBlamedOnItsClient`, with `backoff` and `eightstages`.
