# Bug 218: `backup` replaced a symbolic link, and left its file stale

- **Found by:** a model tester of the operator's tools.
- **Cause:** the check of the path followed the link, and the final rename did not.
- **Fix:** the link is resolved first, so the draft lies beside the real file and replaces it.
- **Test:** `test_a_backup_replaces_the_file_behind_a_link` fails without the fix.
- **Cost:** a link that leads to no file is refused.
