# Keeping all of a guest's state in its image

A guest used to confine itself, just before its constructors. By then libc has run its ifunc resolvers and called its `malloc`. Memory that those mapped was state that no replica got,
and `verify` could not tell, since it compares images. Bugs 626, 627, 642 and 652 all came of that.

## What the host does

It installs a seccomp filter between `clone` and `exec`, and reads `/proc/PID/maps` once the guest is ready. Any anonymous or writable mapping but the image and the runtime's own condemns the guest.
Until the check has passed the guest stays paused, and a standby is not ready.

| Option | Outcome |
|---|---|
| Close the runtime's sandbox earlier | It does nothing for guests that are built already |
| Refuse `mmap` in the host's filter | libc does without its first allocations, so a guest with `-lc` would start, and crash at some client's request. Runtimes of 0.3 need the call too |
| Answer early mappings from the heap, as for a program with a `main` | jemalloc also needs `madvise`, `munmap` and more, which is most of the layer |
| Allow `brk`, and look for `[heap]` | Tried. Linux puts the break at random, often within the image, where it cannot move. So one start was refused and the next was not. `brk` now always fails, and allocators fall back on `mmap` |
| Install the filter in a thread that then calls `posix_spawn` | A guest dies with the thread that made it |

The filter fails calls with `EACCES` rather than trapping them. Of two filters a trap outranks an error, so the runtime's handlers still see and name every call.

Guests of 0.5.0 need two calls whose arguments a filter cannot judge:

- `readlink` with libc's size of buffer. Without its own path, libc allocates otherwise than in the process that made the image, which is bug 651.
- `kill` with SIGKILL, by which the spawner ends a child. seccomp cannot tell whose process an id is.

A second filter refers those to a thread of the host. It answers for `/proc/self/exe` alone, and lets a process kill only its own child.
A namespace for process ids would cover only `kill`, and the packaged unit forbids namespaces. To fail `kill` would leave an old spawner waiting for its child for good.
The calls stay open where Linux denies the means: both in a container that has a seccomp supervisor of its own, and `readlink` where a parent may not trace its child.

A runtime of 0.3 lets Linux place its tables, so its anonymous mappings cannot be told from an allocator's, and pass.

## The layer's stack

A preemption or a trapped call now runs on 16 KiB inside the thread's record. Its largest frame takes 1.1 KiB, beside 3.2 KiB of registers.

A signal handler is the hard case: it runs in the midst of the layer's frames, may trap again, and may never return. A stack for each level would leak at every `siglongjmp`.
So the frames are moved to the handler's own stack for as long as it runs, much as Linux puts a signal frame there, and the layer's stack is empty whenever the program runs.

Calls that libc's replacements take straight to the layer, such as `read` and `write`, stay on the caller's stack, like any function of a library.
