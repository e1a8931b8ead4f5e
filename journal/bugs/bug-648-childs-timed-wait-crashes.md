# Bug 648: a child's timed wait aborted it

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A child of `fork` paused by `pthread_cond_timedwait`, and ended by SIGABRT with no event.

It answered its own futex calls, and a wait needs a scheduler that a child does not run.

## The fix

Such a wait is now a sleep that its parent makes for it. The case `forked_waits` of `LikeLinux` shows it.
