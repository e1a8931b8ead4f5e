# Bug 704: a backup replaced its own key

A tester's script showed it. With `kv.key` typed for `kv.ccr`, the backup was renamed over the key, and all earlier backups were lost with it.

Comparing the target with the files of the flags would miss every other precious file. So a backup now replaces only a file that begins as a backup does, or is empty. It looks before it starts, and again before the rename.

Test: `test_a_backup_destroys_no_file_but_the_backup_that_it_is_given`.
