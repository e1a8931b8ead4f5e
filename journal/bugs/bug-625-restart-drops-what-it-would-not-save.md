# Bug 625: a restart dropped the memory that it had refused to save

**Fixed in part.** 0.5.0 has it. A tester's script found it.

## What happened

A queue server held 56 MiB in a `--memory` of 96. Its last save got `ENOSPC`, and like Mosquitto it exited with 0. The restart succeeded, and no message was left.

The restart sent SIGTERM to the only running program, and took any end for a good one.

## The fix

The program now ends on a copy of its image, which has any memory that the restart adds. If that goes wrong, the copy is dropped and the program serves on: see [dying-servers.md](../dying-servers.md).
Just after `ccr signal`, an end that follows a refused write or allocation is a crash. `test_a_restart_fails_unless_the_old_program_saves_and_the_new_one_loads` and `Requests.AnEndAfterARefusedSaveIsUndone` show it.

Once the signal is committed, a call that finds no room waits for `ccr resize`. `Requests.ASaveWaitsForRoomOnceItsSignalIsCommitted` shows that. The price is that a program which declines to end may wait so too, in the next minute.

The program's end waits for such a thread too. A child cannot wait so, since a resize kills it. `tests/open_bugs/bug_625_late_end_after_a_signal.py` shows what is left.
