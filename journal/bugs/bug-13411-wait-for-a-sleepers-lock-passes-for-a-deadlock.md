# Bug 13411: a wait for a sleeper's lock passed for a deadlock

- **Found by:** a model tester, in [the new deadline](../one-deadline.md). The client that only waited was closed.
- **Cause:** the fix of bug 11905 excused only a holder that computes.
- **Fix:** it is a deadlock only if the holder, whose id is in the mutex, waits for a lock too. For other locks, only if no thread can run and no timer is set.
- **Test:** `Requests.OneThatWaitsForASleepersLockIsNoDeadlock`.
