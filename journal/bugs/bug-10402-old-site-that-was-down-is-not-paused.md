# Bug 10402: a forced take-over did not pause an old site that was down

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** After a power cut only witnesses ran. The site restored itself when its etcd returned, and served beside the new one.
- **Cause:** Only primaries and standbys were told, and only in memory.
- **Fix:** Each host keeps the claim on its disk, and a restore first asks its witness's host. See [claims on the hosts](../claims-on-hosts.md).
- **Cost:** One more request in each restore of an archived workload.
- **Test:** `test_a_claim_outlasts_the_hosts_that_were_told_of_it`, and the script.
