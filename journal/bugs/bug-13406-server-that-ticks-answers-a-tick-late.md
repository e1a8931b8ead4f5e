# Bug 13406: a server that reads at ticks answered a tick later

- **Found by:** a model tester, in [the new deadline](../one-deadline.md).
- **Cause:** the epoch waited for the tick in its last callback, which takes no input. What came meanwhile missed that tick.
- **Fix:** while no reply waits, the epoch stays open to input until the program has looked, for up to 100 ms.
- **Test:** its script in `tests/fixed_bugs`. The gate has none, since only a time shows it.
