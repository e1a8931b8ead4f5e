# Bug 206: a report whose Reject was lost never came again, and no News said so

- **Found by:** a model reader of the fix of [bug 158](bug-158-reject-into-closed-connection.md). On a cluster, a paused trader rejected its order's New as too old, into a dead gateway. The order rested, and the trader had no report, gap or News.
- **Cause:** a gap fill that may hide Rejects brought only fills again.
- **Fix:** it also brings a News, as does any other loss of reports that are not fills.
- **Tried:** on paper, sending those reports again. Only fills have receipts, so that would be the whole history, and neither a status nor an OrderCancelReject has an ExecID by which to drop a stale copy.
- **Test:** `Delivery.AnyOtherReportWhoseRejectAGapFillMayHideGetsANews`, seen to fail without the fix. `AFillComesAgainIfAGapFillMayHideItsReject` had asserted that no News came.
- **Cost:** a News also follows a broken connection that lost only a Heartbeat or a Logon. `ccr-load` passes over it.
