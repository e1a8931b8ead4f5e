# Bug 1440: a restart ran unchecked on a primary of 0.5.0

**Fixed.** A tester's script found it.

Amid a rolling upgrade, the new command restarted a server whose primary's host was still old. Its save of 900 messages found no room, the command exited with 0, and none was left. The host makes all the checks, and the command never asked what it could do.

The first fix looked for `can_fence` in the host's report. But a later build that also calls itself 0.5.0 has that, and still lets bugs 1441 and 1442 pass. So a host now reports `doubts_restarts`, and a restart, `signal TERM` and `create --from -- PROGRAM` each demand it.
The other way round, a new host refuses an old command's real TERM, since that cannot say `--force`.

`Restarts.NoEarlierHostIsAskedToEndAProgram` shows it.
