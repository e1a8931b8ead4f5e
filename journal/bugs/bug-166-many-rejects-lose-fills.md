# Bug 166: of 100,000 fills that an engine rejected as too old, 98% never came again

- **Found by:** a model tester of the shipped guests, with QuickFIX and output that was held past its tolerance.
- **Cause:** that of [bug 158](bug-158-reject-into-closed-connection.md). The connection closed 2 s after the Logout, with most Rejects unread.
- **Fix:** that of bug 158. Its first form asked for the receipt at once. A crossing ResendRequest voided that, and the fills then waited for the engine's next Heartbeat. The matcher now also asks after a second's quiet.
- **Test:** `Delivery.AFillComesAgainIfAGapFillMayHideItsReject`.
- **Cost:** none beyond that of bug 158.
