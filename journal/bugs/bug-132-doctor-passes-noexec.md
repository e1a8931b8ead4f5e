# Bug 132: `doctor` passed a `noexec` data folder

- **Found by:** a model tester of the operator's tools.
- **Cause:** it only timed syncs and looked at free space.
- **Fix:** it reads the mount's flags.
- **Test:** `test_a_data_folder_that_runs_no_programs`.
- **Cost:** none.
