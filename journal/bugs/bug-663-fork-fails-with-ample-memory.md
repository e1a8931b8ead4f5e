# Bug 663: `fork` failed with six times the data as memory

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A server with 16 MiB of data and five idle threads got `ENOMEM` in 96 MiB.

Each thread's stack counted in full towards the child's copy.

## The fix

The zeros below a stack's deepest frame are neither copied nor counted. The case `forked_beside_idle_threads` of `LikeLinux` shows it.
