# Bug 849: a restart removed a file that the program had changed through a mapping

**Fixed** before any release had it. A tester's script found it.

## What happened

The program mapped a file of `--file` to read, made that writable by `mprotect`, and wrote. A restart whose folder lacked the file removed it.

The fix of bug 641 goes by a file's time, which `mprotect` left alone.

## The fix

It now counts as a write. The case `odd_names_and_times` of `LikeLinux` shows it.
