# Bug 52: one connection starved behind a backlog for up to 2.4 s

- **Found by:** earlier checks, in code that was never released.
- **Cause:** a connection's window opened in jumps.
- **Fix:** it slides with each answer. [greedy-clients.md](../greedy-clients.md#a-backlog-starved-single-connections) has the options and figures.
- **Test:** `Backlog.LeavesNoSessionSilentWhileOthersAreAnswered`.
- **Cost:** up to 28 ns for a request.
