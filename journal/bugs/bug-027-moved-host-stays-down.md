# Bug 27: a witness's host that moved left its workload down

- **Found by:** earlier checks.
- **Cause:** the record held the old address for good.
- **Fix:** the copy swaps its new one in ([host-identity.md](../host-identity.md)).
- **Test:** `test_hosts_come_back_at_other_addresses`.
- **Cost:** that of [9](bug-009-renamed-host-counts-twice.md).
