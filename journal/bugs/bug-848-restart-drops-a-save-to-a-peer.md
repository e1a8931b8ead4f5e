# Bug 848: a restart succeeded though the old program could not save to its peer

**Fixed** before any release had it. A tester's script found it.

## What happened

On SIGTERM a server dialled its store, gave up after 3 s, and exited with 0. Its count was gone.

Since the fix of bug 625 it ended on a copy, whose dials went nowhere.

## The fix

The restart fails if the copy dials, or writes to a dialled peer and outlasts that epoch. `test_it_is_down_if_it_cannot_do_without_its_peer` shows it.
