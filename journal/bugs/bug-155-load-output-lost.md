# Bug 155: what `ccr_on_save` and `ccr_on_load` printed was thrown away

- **Found by:** a model tester of the operator's tools.
- **Cause:** a conversion kept that output only for its error message.
- **Fix:** after a success it goes to the workload's log, also for a rehearsal.
- **Test:** `test_upgrade.py::test_what_a_load_prints_reaches_the_log`.
- **Cost:** none.
