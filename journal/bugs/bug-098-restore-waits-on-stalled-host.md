# Bug 98: an idle host's stalled disk held a restore up for 30 minutes

- **Found by:** a model tester of the record and its hosts.
- **Showed:** The workload stayed `down` though another host was free.
- **Cause:** A restore's admission had the limit that is meant for `ccr_on_start`, and the stalled host kept saying that it was working.
- **Fix:** It has the 10 s of any other admission. A busy host loses nothing by that: it goes on with the admission, and its restore competes for the record by itself.
- **Test:** `test_a_restore_passes_over_a_host_whose_disk_is_stalled` in `tests/system/test_restores.py`.
- **Cost:** None. The stalled host still costs 10 s.
