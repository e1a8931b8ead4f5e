# Bug 699: a backup deleted other backups

A tester's script showed it. `ccr backup kv kv` removed the whole backups `kv.20270109.new` and `kv.2.new`, since any hexadecimal digits and `.new` passed for a draft.

A draft now ends with `.ccr-draft`, and the command refuses to give a backup such a name. `O_TMPFILE` would need no name at all, but NFS lacks it, and backups often go there.
Drafts that 0.5.0 abandoned stay. The other users of `draft_of` look only in folders of ccr's own.

Test: `test_a_backup_destroys_no_file_but_the_backup_that_it_is_given`.
