# Bug 229: settings that could never work exited with 1, so the units restarted for ever

- **Found by:** a model tester of the operator's tools.
- **Cause:** they were checked only once the daemon ran: no etcd or secret named, a malformed etcd address, a wildcard `listen`, an IPv6 `metrics`, a port in `bind`.
- **Fix:** `host` and `gateway` check them with their flags, and exit with 2. A file, name or address that may yet appear still gives 1.
- **Test:** In `tests/ops/test_configuration.py`, each case of `test_settings_that_can_never_work_stop_the_unit` was seen to fail without the fix.
- **Cost:** those exit codes change from 1 to 2.
