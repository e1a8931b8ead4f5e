# Bug 11302: a disk that is mounted at `witness` fills with log

- **Found by:** a tester's script.
- **How it showed:** an image of 4 MiB stopped for good on disks of 600, with no merge.
- **Cause:** the one budget measured the data folder's file system.
- **Fix:** `witness` and `stopgaps` each get the budget of the file system that they are on when the host starts.
- **Tests:** `AFolderOnAnotherFileSystemHasItsOwnBudget`, and the script in `tests/fixed_bugs`.
