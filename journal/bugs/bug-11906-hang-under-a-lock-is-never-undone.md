# Bug 11906: a request that looped with a lock was not reported

- **Found by:** a model tester. Nobody was answered, and the state was `unprotected` or `protected`.
- **Cause:** the thread in `accept` counted as able to serve, though each thread that it started blocked on that lock.
- **Fix:** the workload is `holding` once a client's thread has waited for a lock for `--hang-limit`, and nobody has been answered meanwhile. Such a request is still not undone: it is committed after a second for the others' sake, before anything shows that they need its lock. See [one-deadline.md](../one-deadline.md).
- **Test:** `Requests.OneThatKeepsALockFromAllIsReportedUntilSomebodyIsAnswered`.
