# Bug 649: cancelling a thread in `std::getline` aborted the server

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

libc said "FATAL: exception not rethrown", and the workload was `down`.

The library's own `getline` caught everything, the unwinding of a cancelled thread too.

## The fix

It throws that on, as libstdc++ does. The case `cancelled_getline` of `LikeLinux` shows it.
