# Bug 11304: `ccr verify` stops replies on a small disk

- **Found by:** a tester's script.
- **How it showed:** under load, on disks of the image plus 130 MiB, a `verify` held replies for 3 to 13 s, and both witnesses were replaced.
- **Cause:** a digest kept its hold to its end, so no merge could pass it, and the witness waited as for an archive.
- **Fix:** the hold ends once the snapshot has its files, as a backup's does. A disk that needs those then fails the `verify`.
- **Tests:** `AComparisonHoldsNoMergeBack`, and the script in `tests/fixed_bugs`.
