# Bug 10403: a paused old site served again after two failovers

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** It was `protected`, and confirmed replies beside the new site.
- **Cause:** The pause was a field of the two copies of that moment.
- **Fix:** The host keeps it for every copy, and the primary's host records the halt. See [claims on the hosts](../claims-on-hosts.md).
- **Cost:** A forced take-over that fails now leaves a reachable old site halted, until `--take-back`.
- **Test:** `test_a_claim_outlasts_the_hosts_that_were_told_of_it`, `ClaimsSimulation`, and the script.
