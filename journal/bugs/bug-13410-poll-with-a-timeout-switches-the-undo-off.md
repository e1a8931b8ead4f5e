# Bug 13410: a poll with a short timeout switched the undo off

- **Found by:** a model tester, also in 0.6.0. The accepting thread polled every 20 ms, and a crash 5 ms after an acknowledgement halted the server.
- **Cause:** the epoch ended as soon as any wait for clients was about to expire, so that ccr would not make a client seem silent.
- **Fix:** such waits are put off instead, until the epoch has closed and by as long as it delayed.
- **Test:** `Requests.ATimeoutOfAWaitForClientsEndsNoDeadline`.
