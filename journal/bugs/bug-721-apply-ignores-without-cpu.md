# Bug 721: `apply` ignored `without-cpu` for a workload that exists

- **Found by:** a tester's script.
- **How it showed:** It said "1 unchanged", and an upgrade dropped the waiver.
- **Cause:** The plan did not compare CPU features.
- **Fixed:** It plans the waiver as a change, also after each upgrade.
- **Test:** `test_a_waiver_reaches_a_workload_that_exists_and_outlasts_an_upgrade`.
