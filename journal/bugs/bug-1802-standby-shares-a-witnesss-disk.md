# Bug 1802: a standby that shares a witness's disk passes as ready

No reply is lost or wrong.

When the other witness's host dies, no stopgap log can be kept on another disk, so replies wait for a fill, and after the primary's death for two. That took 2 to 5 s on busy cores, and 0.6 to 0.8 s on quiet ones, against 25 ms.

Nothing compares the standby's disk with the witnesses', and `HostSearch` fills the standby first, though no reply can flow.

- **Fix:** the status asks `Cover` about each host's death, as a failover would, and a copy moves to a third disk. See [readiness](../readiness.md).
- **Test:** `Unfit.AStandbyLeavesAWitnesssDisk` and `ThreeHosts.TwoDisksAreNoProtection`.
