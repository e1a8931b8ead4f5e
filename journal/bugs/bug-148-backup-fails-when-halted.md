# Bug 148: `backup` failed on a workload that a restore of etcd had halted

- **Found by:** a model tester of the operator's tools.
- **Cause:** the witness waited for a release, since no copy takes up an objection as its record.
- **Fix:** a witness that awaits a recovery gives its last whole epoch, as a halted one does.
- **Test:** `test_a_workload_that_an_old_record_has_halted_can_be_backed_up`.
- **Cost:** none.
