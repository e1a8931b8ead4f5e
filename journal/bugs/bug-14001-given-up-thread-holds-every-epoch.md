# Bug 14001: a thread that had been given up held every epoch for 1.5 s

- **Found by:** `tests/posix/debian/run`, with Redis, in [the new deadline](../one-deadline.md).
- **Cause:** it stayed a receiver of handoffs while it was blocked, and owed a turn that it never got.
- **Fix:** a round takes such threads off the list.
- **Test:** `Requests.AThreadThatWasGivenUpHoldsNoLaterEpoch`.
