# Bug 1244: an allocation that could never fit waited for a resize

**Fixed.** No release had it. A tester's script found it.

A server declined `ccr signal QUIT`, and then called `malloc` for a petabyte. It answered nobody from then on.

The fix of bug 625 lets an allocation wait for `ccr resize` for a minute after such a signal, and each wait renews that minute. It ignored the size.

Now neither `malloc` and its kin nor `mmap` waits for 4 TiB or more, which is the largest `--memory`. A lower bound could fail a real save, so a smaller allocation still waits, even if no host has that much.
Since then that wait has gone altogether: see [dying-servers.md](../dying-servers.md#ccr-signal-term).
