# Bug 1801: a standby that cannot keep a stopgap log passes as ready

No reply is lost or wrong.

With a standby whose disk takes 0.6 s for a flush, the primary's death stopped a matcher of 1 GiB for 3.6 s, and with three hosts until the dead one returned. With 18 MiB free it was 1.2 s.

Readiness asks for less than a failover does. `test_stopgap_log` passes a write of up to 2 s, where `Stopgap::has_failed` gives up after 500 ms, and it passes 16 MiB of room, where a failover needs the entries of two fills.

- **Fix:** a write that succeeds late counts, and only makes the primary use the other host's log too. The host's test has the same limit, `kLogIsSlowAfter`, and a standby that fails it moves. See [readiness](../readiness.md).
- **Test:** `SlowDisk.*` and `Unfit.AStandbyLeavesAFullOrSlowDisk`.
