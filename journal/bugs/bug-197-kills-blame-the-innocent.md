# Bug 197: two kills of a guest from outside closed an innocent connection

- **Found by:** a model's reading of the code.
- **Cause:** any second death during resent input was blamed on that input, and likewise on the timer.
- **Fix:** a kill is blamed only the fifth time in a row, since an input may cause it by taking the machine's memory. The same rule now ends a loop in which an input
  damages the runtime, which then dies outside any callback.
- **Test:** `test_only_many_kills_in_a_row_are_blamed_on_the_input`, and the scenarios `Crashes.OnlyManyKillsInARowAreBlamedOnTheTimer`
  and `AnInputThatFailsOutsideItsCallbackIsClosedInTheEnd`. Each fails without its part of the fix.
- **Cost:** an input that gets its guest killed costs five restarts, not two.
