# Bug 50: `ccr status NAME` missed a folder that `ccr status` had just named

- **Found by:** CI, in a run of `test_force_keeps_the_newer_copies_that_it_did_not_see`.
- **Showed:** The JSON status of all workloads named a folder that a forced recovery had set aside. The next `ccr status blank` did not.
- **Cause:** No data was lost. Status chose the hosts to ask from their registrations, which lag by up to a second. The full status asked the folder's host because it seemed to have an unrecorded witness. The status of one name asked only hosts that counted an unusable folder.
- **Fix:** The status of one name asks every registered host.
- **Test:** `test_the_status_of_one_workload_asks_a_host_whose_registration_lags` in `tests/system/test_custody.py`, which writes the lagging registration itself.
- **Cost:** One request to each host, and 750 ms while a registered host is silent.

Giving both forms the same choice of hosts would only have narrowed the race: the full status also asks the primaries of other workloads. The full status may still name a new folder a second late.
