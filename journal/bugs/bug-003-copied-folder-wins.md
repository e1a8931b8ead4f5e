# Bug 3: an operator's copy of a witness's folder took its place

- **Found by:** earlier checks.
- **Showed:** `witness/ID.bak` was served, and `recover --force` then deleted the good folder.
- **Cause:** Any folder was opened, and the path to delete was made from the id in its manifest.
- **Fix:** A folder whose name is not its id is neither used nor deleted ([deleting.md](../deleting.md)).
- **Test:** `test_a_folder_that_an_operator_copied_is_neither_used_nor_deleted` in `tests/system/test_keeping.py`.
- **Cost:** None beyond what that page records.
