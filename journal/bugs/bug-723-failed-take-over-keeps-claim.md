# Bug 723: a failed take-over kept its claim

- **Found by:** a tester's script, `archive-failed-take-over-keeps-claim`.
- **How it showed:** With `ccr archive --all` at the new site, a `create` that failed on its port left both sites needing force.
- **Cause:** The archiver had begun the successor's run, and a claim can be given back only while nothing follows it.
- **Fixed:** The run begins only once the successor has served somebody, or has all that `create` waits for. To give a claim back behind a run was rejected: pruning would take that run's base for the newest.
- **Test:** `test_an_archiver_lets_a_failed_take_over_give_its_claim_back`.
