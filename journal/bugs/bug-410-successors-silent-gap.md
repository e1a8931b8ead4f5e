# Bug 410: a successor's first replies were missing from a trail that passed for whole

**Fixed** before any release had it.

## What happened

After a take-over, the new site serves before its archiver is started. If its witnesses had merged by then, the log began after replies that clients had.
That run was marked as a take-over and not as a gap. So `ccr replies` exited with 0, and after a hand-over it implied that nothing was missing. `--until` took a time in that stretch, and restored the old site's last epoch. It was found by reading.

## The fix

A witness says whether its checkpoint's streams have carried anything, and such a run begins with a gap. `ArchiveTest.WhatASuccessorMergedBeforeItsArchiverCameIsAGap` is the test.
