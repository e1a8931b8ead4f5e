# Bug 56: a witness that was filled while the guest freed memory kept the old bytes

**Found by** a model tester of disks. `verify` failed after a `drain`, and after a restore `calloc` gave bytes that were not zero.

**Cause.** A guest clears freed pages after the last chunk of the close that zeroes them. It may honour a new copy window between two of those chunks. The sender then read the old bytes, under an `as_of` that was
past the entry that zeroed them, so the witness skipped that entry.

**Fix.** `channel::WindowOpening` keeps that `as_of`, since an earlier one would apply a patch twice. It lets the sender read only once the guest is seen inside a callback, or has ended the epoch that the
host asked for, which frees nothing. This is all on the host, so it holds for programs of every version.

**Tests.** `Fill.AWindowThatMovesWhileFreedPagesAreSentReadsThemCleared` is seeded, runs a real guest, and failed at its first seed without the wait. [Bug 100](bug-100-long-epochs-never-resync.md) covers a fill during a long callback.

**Cost.** A step of a fill may wait for one more epoch.
