# Bug 205: a guest failed to start with "Text file busy"

- **Found by:** one run in 72 of the tests of upgrades, with eight creates at once.
- **Cause:** a child that another thread was starting held, until its exec, the descriptor with which the program had been written.
- **Fix:** a start that meets this waits for the others, and tries again alone.
- **Test:** `Child.StartsFromAFileThatWasJustWrittenBesideOtherStarts`. It cannot force the order, so it makes 400 starts. Without the fix it failed in 20 runs of 20.
- **Cost:** none.
