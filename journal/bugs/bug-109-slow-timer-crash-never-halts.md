# Bug 109: a timer that waited for the link and then crashed never halted

- **Found by:** a model tester of leads.
- **Cause:** the second crash had to come within the hang limit plus 5 s of the term's start, waits included.
- **Fix:** what counts is how long the guest was free to run before that callback began.
- **Test:** the scenarios `Crashes.ATimerThatTakesLongToCrashAgainHalts` and `ATimerThatWasSoundForLongGetsAnotherTry`.
- **Cost:** none.
