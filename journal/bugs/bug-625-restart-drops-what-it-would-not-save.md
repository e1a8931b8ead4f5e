# Bug 625: a restart dropped the memory that it had refused to save

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A queue server held 56 MiB in a `--memory` of 96. Its last save got `ENOSPC`, and like Mosquitto it exited with 0. The restart succeeded, and no message was left.

The restart sent SIGTERM to the only running program, and took any end for a good one. So did `ccr signal TERM`.

## The fix

The program ends on a copy of its image, which has any memory that the restart adds. If that goes wrong, the copy is dropped and the program serves on. `test_a_restart_fails_unless_the_old_program_saves_and_the_new_one_loads` shows it.

For `ccr signal` we first held the signal's epoch open, and then let a save wait for room. A server that slept for four seconds and saved in a child outlasted both. Now it too ends a copy, as `test_a_signal_ends_it_only_if_its_copy_saves` shows. [dying-servers.md](../dying-servers.md) has the options.
