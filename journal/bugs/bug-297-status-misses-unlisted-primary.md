# Bug 297: `status` said `down` while replies flowed

- **Trigger:** etcd is wiped, and the primary's host cannot reach the new one. Its replicas can.
- **Cause:** for a workload that etcd had lost, `status` asked only the hosts that etcd listed. It found the replicas and no primary.
- **Fix:** it also asks every host that their records name.
- **Test:** `test_status_finds_a_primary_that_serves_and_cannot_reach_the_new_etcd`.
