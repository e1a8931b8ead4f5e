# Bug 639: seven calls answered otherwise than on Linux

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

`seekdir` skipped files after removals, and a store to a shared mapping left `st_mtime` alone. `ppoll` with no time to wait missed a signal, `SO_ERROR` was not cleared, and an empty `send` to a closed peer succeeded.
A handler's rounding mode outlasted it, and a thread's CPU clock began at its first reading.

Each was a corner that no case compared with Linux.

## The fix

Each is mended, and so are their kin: an empty `recv`, `readv` of an eventfd, `ppoll` with both a signal and a ready descriptor, and `mprotect` of a read-only file's mapping.
The cases `odd_names_and_times` and `odd_process` of `LikeLinux` show them. `random_calls` compares 40,000 seeded calls with Linux's.
