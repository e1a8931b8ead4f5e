# Bug 13403: `flock FOLDER ccr backup` never ended

- **Found by:** a model tester, in the fix of [bug 13306](bug-13306-older-backup-replaces-a-newer-one.md).
- **Cause:** the backup waited for the lock that its own caller held.
- **Fix:** it tries for a second, and then goes on. A file that was rotated away meanwhile no longer fails it either.
- **Test:** `test_a_backup_that_was_overtaken_keeps_the_newer_one`, which holds that lock.
