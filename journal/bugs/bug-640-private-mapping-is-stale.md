# Bug 640: a private mapping never showed later writes to its file

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A server wrote its table by `pwrite`, read it through a read-only private mapping, and gave back old values.

The mapping was a copy, made once.

## The fix

Each write or cut now goes on to the pages of private mappings that the program has not changed. No store to a shared mapping can, so a read-only private one and a writable shared one of the same page refuse each other.
The case `random_views` of `LikeLinux` shows it.
