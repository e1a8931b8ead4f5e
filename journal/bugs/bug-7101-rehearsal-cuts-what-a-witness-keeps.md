# Bug 7101: a rehearsal could plan a cut that the witness then refused

- **Found by:** reading, with [bug 6601](bug-6601-a-fill-ahead-of-its-log.md). It was not shown on a cluster.
- **Cause:** a recovery's rehearsal joined stopgap logs to any entry in a witness's log. The real run drops no entry that is released, or that the fill's blocks have. So a plan could choose a recruit whose last entries a later term had dropped, fail, and choose it again. Nothing wrong was stored.
- **Fix:** `find_chain` leaves the log no earlier than both, in the rehearsal and in the real run.
- **Test:** `Chain.PartsFromNoEntryThatTheWitnessMustKeep`, of the rule alone.
