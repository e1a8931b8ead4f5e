# Bug 13704: a stray store changed a mapped file

**Fixed.** A model tester found it in 0.6.0, and in the fix of bug 10801.

A store after `munmap` of a shared mapping, or through a read-only one, changed the file. Those pages are the file's contents, so they were never forbidden.

Now they are, and the layer lifts that for each of its own writes, at the cost of a scan of the known lines. To move the bytes at `munmap` would need twice the memory, and not cover a read-only mapping.

`Stores/ForbiddenStore.CrashesAsOnLinuxAndIsUndone` shows it.
