# Bug 657: a server found itself running in its old pid file

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

After `ccr signal KILL`, each restart failed with "already running as 5000000".

Every program had that process id.

## The fix

The old program passes an unused id on with its files. `test_a_restart_gives_a_new_process_id_and_drops_withdrawn_files` shows it.
