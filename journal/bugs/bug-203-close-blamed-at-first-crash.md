# Bug 203: a connection lost its `ccr_on_close` at its first crash

- **Found by:** a model tester of the fix for bug 108, which caused it.
- **Cause:** the record said that the last crash was in a close, but not whose.
- **Fix:** the crash's reason names the connection, and only the same one is blamed.
- **Test:** the scenario `Crashes.EachCloseGetsItsOwnTwoTries`.
- **Cost:** none.
