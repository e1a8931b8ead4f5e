# Bug 11905: a deadlocked server answered nobody, and stayed `protected`

- **Found by:** a model tester. A request locked a mutex that its thread held.
- **Cause:** both the hang limit and the report of neglect needed a thread that computes.
- **Fix:** a request that waits for a lock whose holder waits for one too is a hang, if nobody else can serve. Neglect is judged in every callback, and on a timer. See [one-deadline.md](../one-deadline.md).
- **Test:** `Requests.ALoopOrADeadlockIsCommittedForNobodysSake`.
