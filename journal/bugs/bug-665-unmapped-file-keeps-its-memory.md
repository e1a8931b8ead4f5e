# Bug 665: a file kept all the memory of its mapping

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

After windows of 8 MiB on 16 files of six bytes, every write failed with `ENOSPC`.

`munmap` gave the file every page of the mapping.

## The fix

It keeps only those that it had, or that were written or reserved. The case `odd_names_and_times` of `LikeLinux` shows it.
