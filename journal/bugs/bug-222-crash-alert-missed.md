# Bug 222: `CcrGuestCrashed` missed a timer's halt, and a crash before the first sample

- **Found by:** a model tester of the operator's tools.
- **Cause:** the rule watched a counter rise. Only a running primary serves that, and a first sample above 0 is no rise.
- **Fix:** each copy says whether its guest has crashed in the last ten minutes, as `ccr_host_guest_crashed`, and the rule takes either sign.
- **Tried:** on paper, counting a new series as a rise. That would report every old crash whenever Prometheus or the hosts restart.
- **Test:** `test_a_crash_shows_though_it_has_halted_the_workload`, and a case in `alerts_test.yml`. Both fail without the fix.
- **Cost:** one series for each workload on each of its hosts. The rules must be installed again.
