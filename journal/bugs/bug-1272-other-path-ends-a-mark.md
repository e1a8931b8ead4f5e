# Bug 1272: an archiver ended a true mark that was made through another path

- **Found by:** a tester's script, after the fix of bug 1260.
- **How it showed:** An archiver and `--hand-over` reached one folder by two mount points. The hand-over exited 0, and 12 s later the take-over demanded `--force`.
- **Cause:** The archiver looked for its own URL in the record's halt.
- **Fixed:** The mark has the hand-over's URL, in `halted_for`, and the archiver looks for that.
- **Left alone:** An archiver still rests behind a mark, or ends at a claim, only if the halt names its own URL. Its store may be a copy, which a take-back never reaches. So one on another path should go on logging a problem after the take-over, until it is stopped.
- **Test:** `Marks.HoldThoughMadeThroughAnotherPath`.
