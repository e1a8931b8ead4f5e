# Bug 151: a halted workload whose primary was destroyed could not be resized

- **Found by:** a model tester of the operator's tools.
- **Cause:** a resize needs a whole primary, and one that `recover` made crashed again.
- **Fix:** the command first makes a suspended one, as `drain` does.
- **Test:** `test_a_halted_workload_is_resized_though_its_primary_is_gone`. It fails without the fix.
- **Cost:** none.
