# Bug 13409: a standby's death made a long request a hang

- **Found by:** a model tester, in [the new deadline](../one-deadline.md). Its client was closed.
- **Cause:** the fix of bug 11904 took the host's own wish for an epoch for a client that waits.
- **Fix:** only another client's input or reply starts the hang limit. All else waits for the request.
- **Test:** `Requests.ALoopOrADeadlockIsCommittedForNobodysSake`.
