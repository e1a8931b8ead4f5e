# Bug 11108: after a long upgrade or a halt, an address's clients waited as long again

- **Found by:** a model tester.
- **Seen:** a request that had waited through a pause of 15 s was answered 12 s after it, while the state was `protected`.
- **Cause:** that of [bug 11107](bug-11107-upgrade-doubles-its-pause.md).
- **Fix:** the same.
- **Cost:** the same.
- **Test:** `Successor.HastensAPeerAfterAnyTakeoverUntilItHasResent`, and the script.
