# Bug 850: a good save was undone because a line of a log had been refused

**Fixed** before any release had it. A tester's script found it.

## What happened

After `ccr signal TERM` on full files, a server logged, slept, made room, saved and exited. That counted as a crash, which dropped the save and left the workload `down`.

The fix of bug 625 made a crash of any exit after a refused write, though the signal had been committed by then.

## The fix

Now no end after a real signal is one. `SaveRecord.ARealSignalEndsAProgramInSpiteOfASetback` shows it.
