# Bug 1203: force could take a laggard over a copy in sync

- **Found by:** reading the planner.
- **Trigger:** the workload still serves, and a laggard's host reports a moment later than the others.
- **Cause:** the highest reported index won. Replies flow until the fence, and only copies in sync are sure to get those. They were then deleted as outdone.
- **Fix:** within a term, a copy goes first if every record that may be in force awaits it, and it has not restarted.
- **Test:** `NotarisedRecovery.Bug1203*`.
