# Bug 199: a renamed host vouched for its own rolled-back bridge

- **Found by:** a model tester of the fix for bug 8.
- **Cause:** The roll call knew its own host only by the name in the record. Under a new name it dialed the old address, reached itself, and believed its own disk.
- **Fix:** An answer from the host that asks counts as none. Counting it as an empty one would be wrong where this host has taken over another's address.
- **Test:** `test_a_renamed_host_does_not_vouch_for_its_own_bridge`.
- **Cost:** If that host was renamed and the other's disk was wiped, the workload waits for a gateway that was served, or for `ccr recover`.
