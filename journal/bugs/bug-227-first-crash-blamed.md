# Bug 227: resent input was blamed at its first crash

- **Found by:** a model tester of the core, beside the fix of [203](bug-203-close-blamed-at-first-crash.md).
- **Cause:** any crash among the input that is resent after a crash counted as a repeat, whichever connection had crashed before.
- **Fix:** each crash's reason names its connection. A crash in another one is a doubt, as a kill is, and only the fourth doubt in a row is blamed.
- **Tried:** that alone. A timer that closes a random connection, whose close crashes, then never ran out of crashes: 3,113 in 38 s. So a close that comes soon after any crash is a doubt too.
- **Test:** the scenarios `ResentInputGetsItsOwnTwoTries`, `CulpritsThatTakeTurnsAreClosedInTheEnd` and `SoAreClosesThatNeverRepeat`. Each failed without its part of the fix.
- **Cost:** many bad inputs that are resent together take two crashes each, where they took one.
