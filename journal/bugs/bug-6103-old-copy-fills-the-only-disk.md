# Bug 6103: an old copy keeps its successor off a disk that fits one image (open)

- **What it is:** the rest of [bug 801](bug-801-old-copy-blocks-its-successor.md). A witness has missed too much to catch up, its file system has no room for a second image, and no other host has room for a witness, not even the standby's.
- **Effect:** `unprotected` until an operator makes room. Replies go on while the stopgap log fits, and then wait. Nothing is lost.
- **Cause:** the old copy and that log are the second disk (W6), so R11 keeps it.
- **Not chosen:** to delete it first, which leaves all replies on one disk for a whole fill.
- **Not built:** to lay the stopgap log on the old copy while the workload runs, as `ccr recover` does while it is down, or to fill in place.
- **Test:** `tests/open_bugs` shows it.
