# Bug 250: the search for a host that gateways reach never tried one twice

- **Found by:** a model tester of the fix for [238](bug-238-unreached-standby-stays.md).
- **Cause:** the list of tried hosts only grew. Once all were on it, a mended host was never found, and the workload stayed unserved or unprotected.
- **Fix:** the search starts over when no untried host is left. Its intervals go on doubling.
- **Test:** `test_a_host_that_was_out_of_reach_is_tried_again` fails without the fix.
- **Cost:** while gateways reach no spare host, a resync for each try, in the end one in 17 minutes.
