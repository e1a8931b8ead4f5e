# Bug 230: a host would not start if it could not list its data folder's parent, though `doctor` passed

- **Found by:** a model tester of the operator's tools.
- **Cause:** it opens the parent to sync the folder's name, which mode 0711 forbids.
- **Fix:** if that is denied, it syncs the whole file system.
- **Test:** In `tests/ops/test_configuration.py`, `test_a_host_need_not_list_the_parent_of_its_data_folder` was seen to fail without the fix.
- **Cost:** such a host waits for one `syncfs` as it starts.
