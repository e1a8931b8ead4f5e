# Bug 13703: a store passed a guard that mmap made

**Fixed.** A model tester found it in 0.6.0, and in the fix of bug 10801.

A fiber overflowed into what was left of a `PROT_NONE` mapping, and changed the book below. Only `mprotect` and a thread's stack made guards.

Every mapping without `PROT_WRITE` is now forbidden from the start, but for a private one of a file, which must follow that file's changes. It costs one scan of the known lines for each such `mmap`.

`Stores/ForbiddenStore.CrashesAsOnLinuxAndIsUndone` shows it.
