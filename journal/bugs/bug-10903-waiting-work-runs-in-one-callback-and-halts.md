# Bug 10903: one trader's valid Logons halted the matcher

- **Found by:** a model tester. 5,000 Logons with ResetSeqNumFlag amid a session hung the timer twice. One each from 200 traders stopped the book for 2 s.
- **Cause:** the line's credit was asked with the callback's first time, and charged with the present one. Its clock went back and forth, so each turn was credited the callback's whole age, and the loop ended only with an empty line.
- **Fix:** all turns of a callback share one reading of the clock, and a credit's time never goes back.
- **Why no test saw it:** the fake runtime's clock stood still within a callback. It now can move.
- **Test:** `Waiting.TheLineEarnsNothingWhileItWorks`. With the 200 traders a bystander now waits 0.01 s.
