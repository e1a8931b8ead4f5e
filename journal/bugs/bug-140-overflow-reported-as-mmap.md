# Bug 140: a buffer overflow was reported as a refused `mmap`

**Found by** a model tester of guests.

**Cause.** libc maps a page for its fatal message before it aborts. Only `__assert_fail` was wrapped for that.

**Fix.** `__fortify_fail`, `__libc_fatal` and `__assert_perror_fail` are wrapped too, and the reason quotes libc's finding. It needs a rebuilt guest.

**Test.** `Sandbox.AnOverflowThatLibcFindsIsNamed`.

**Cost.** None.
