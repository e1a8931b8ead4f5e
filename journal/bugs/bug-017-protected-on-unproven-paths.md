# Bug 17: `protected` stood though a failover's paths did not work

- **Found by:** earlier checks.
- **Cause:** readiness was judged by small packets and by reads, and a full log pipe could block a thread.
- **Fix:** paths and etcd's writes are tried ([failover-paths.md](../failover-paths.md)), and logs are queued.
- **Test:** `test_paths.py`, `test_logs.py` and `test_the_corrupt_alarm_ends_protection`.
- **Cost:** probes between hosts, which caused [53](bug-053-probes-fill-thin-link.md).
