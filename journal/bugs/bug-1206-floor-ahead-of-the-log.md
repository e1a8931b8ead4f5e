# Bug 1206: a power cut just after a takeover, with the far witness lost, needs force (open)

- **Found by:** the simulator, when [stopgap logs](../stopgap-logs.md#what-is-left) were built.
- **Cause:** the takeover sets the dead host's witness aside, under a floor that only the far witness has on disk. The other witness has every reply, but nothing shows that. Force loses nothing.
- **Weighed, and not built:** to await the standby's log before the swap adds a sync to every failover. To let `recover` lower the floor breaks W2, on which every restore relies.
- **Test:** `Stopgaps.OpenBug1206*` is expected to fail.
