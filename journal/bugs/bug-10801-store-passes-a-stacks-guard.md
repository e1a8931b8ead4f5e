# Bug 10801: a store passed a stack's guard

**Fixed.** A model tester found it in 0.6.0.

A thread filled an array that was larger than its stack. On Linux that hits the guard. In a guest it overwrote the heap block below, and the damaged balances were committed.

A guard was a mark in its page, and only the fault handler looked for it. Instrumented stores, `memcpy` and `memset` go through the alias, and never fault.

The layer now keeps a bit for each forbidden page, and every path of a store asks for it. Such a store is sent through the guest's own view, where it faults.
The first design put the mark into each line of the guard, so that a miss would need no other load. It was dropped on paper: marks cost a page of state for each page, so they cannot cover what is unmapped. The bits ended four more of the kind:

- A guard on a page that was still open in that epoch, or whose lines were known, did not hold.
- Of a guard of several pages only the last held.
- A store after `munmap` went into free memory.
- A large block that was freed with a guard in it kept that, so the next owner crashed.

A store through a null pointer plus 1 MiB overwrote the table of known lines. Instrumented code now crashes there. Other code still does not: the table would need a second, writable mapping, and some CPUs miss their cache when one line is used by two addresses.

A guest with callbacks, such as the matcher, pays nothing. The check before a store is unchanged. A miss already compared its address with the image's size, and now compares it with a size that is 0 only in a program with a `main`: the same instructions, with another operand. Such a program pays for one more load at each miss, and for a system call when it unmaps pages that are open.

`Stores/ForbiddenStore.CrashesAsOnLinuxAndIsUndone` runs eleven such stores on Linux and in a guest. `LikeLinux`'s `former_guards` shows that the pages can be used again.
