# Bug 664: a rehearsal passed a program that could not load the old one's file

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

`upgrade --restart --check` passed, and the restart left the workload `down`.

A program counted as started once it listened, though Redis loads only then. And the rehearsal lacked the files that the old program writes as it ends.

## The fix

Both now end a copy of the old program, and run the new one until the thread that listened has waited: see [dying-servers.md](../dying-servers.md).
`test_a_restart_fails_unless_the_old_program_saves_and_the_new_one_loads` shows it.
