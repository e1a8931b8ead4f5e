# Bug 641: a restart kept files that had been removed from a folder of `--file`

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

An operator deleted a user's token from a folder, and restarted the server with `--file` of that folder. The user still got in.

The new bundle was only merged into the carried files.

## The fix

The layer remembers each path that `--file` gave, and its file's time. A restart removes those that a folder no longer has, unless the program has changed them: they may then be its only copy of something.
A file is also replaced, and not rewritten, so a hard link keeps the old contents. `test_a_restart_gives_a_new_process_id_and_drops_withdrawn_files` shows it.

A program of 0.5.0 kept no such list, so files that only it was given are taken for the program's own.
