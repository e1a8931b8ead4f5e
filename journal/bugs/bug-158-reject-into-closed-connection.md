# Bug 158: a paused engine rejected a fill into a closed connection, and never got it again

- **Found by:** a model tester of the shipped guests, who paused QuickFIX for 125 s.
- **Cause:** the fix of [bug 70](bug-070-held-reports-too-old.md) needed the Reject to arrive. The engine covered it with a gap fill after its next Logon, and its next receipt freed the fill.
- **Fix:** a gap fill over messages from before the Logon makes the kept fills of earlier connections count as never sent, unless the trader has asked for them. They come again with PossResend.
  A Reject beyond a gap is also acted on. A least age for such fills was rejected, since each engine sets its own tolerance.
- **Tests:** `Delivery.AFillComesAgainIfAGapFillMayHideItsReject`, `Delivery.AGapFillOverTheLogonAloneRepeatsNoFill` and `Delivery.ARejectCountsBeyondAGapToo`.
- **Cost:** after a broken connection that lost a Heartbeat, the last second's fills may come twice, under the same ExecID. Other reports get [a News](bug-206-hidden-reject-of-other-reports.md).
