# Bug 11907: one bad request closed half the clients of a server that reads at ticks

- **Found by:** a model tester. 35 and 43 of 80 were reset.
- **Cause:** input that woke no thread was committed unread, so the search for the culprit could not take it apart.
- **Fix:** such input keeps its epoch open until the program has looked for it. See [one-deadline.md](../one-deadline.md).
- **Test:** `Shapes.ACrashIsUndoneAndBlamedOnItsClient`, with `ticks`.
