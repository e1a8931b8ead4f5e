# Bug 231: `--listen 0:7000` and `[::0]:7000` were advertised to others, and `--roles` refused a space

- **Found by:** a model tester of the operator's tools.
- **Cause:** wildcards were compared as text, and roles were not trimmed.
- **Fix:** addresses are compared as numbers, and roles are trimmed.
- **Test:** In `tests/ops/test_configuration.py`, `test_roles_may_have_spaces_between_them`, like the wildcard cases of `test_settings_that_can_never_work_stop_the_unit`, was seen to fail without the fix.
- **Cost:** those spellings now need `--advertise`.
