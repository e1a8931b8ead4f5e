# Bug 146: in a rolling upgrade, a host of 0.3.2 undid a new guest's crash with garbage

- **Found by:** a model tester of the operator's tools. A counter that had confirmed 100 went back to 1, `protected`.
- **Cause:** only the command of 0.3.2 checks a guest's version. Its host starts a guest of runtime version 2, and reads that guest's undo log in the old layout. This was
  never released.
- **Fix:** such a workload needs a bit among the CPU features that only newer hosts have. Hosts of 0.3.2 then refuse its primary and its standby by themselves, and may
  still be its witness.
- **Test:** `test_old_hosts.py::test_only_old_guests_may_run_on_old_hosts`. The tester's script, which runs a real host of 0.3.2, is now refused at `create`.
- **Cost:** a guest that was built with 0.4.0 needs two upgraded hosts. The command of 0.3.2 copies that bit from an upgraded primary, and so keeps even an old guest off
  old hosts.
