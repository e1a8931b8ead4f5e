# Bug 694: a drained gateway that was cut off passed every check

- **Found by:** a tester, on a real cluster.
- **Seen:** its last client waited 41 s while `ccr status --check` exited with 0.
- **Cause:** `Ports::describe` reported a missed primary only for a port that listens.
- **Fix:** it also does so while the workload has connections there.
- **Test:** `PortsTest.ADrainedGatewayReportsAMissedPrimaryWhileItHasClients`.
- **Cost:** none.
