# Bug 11101: one short burst overloaded an address for good

- **Found by:** a model tester.
- **Seen:** a load that took two thirds of the link tripled for 2 s. A minute later its waits were 59 s, and rising.
- **Cause:** every peer was invited to send 256 KiB, and what waited was parked. So each byte crossed the link twice, and capacity halved.
- **Fix:** [windows come from one budget](../windows-from-one-budget.md). The burst now drains in under 20 s, with nothing parked.
- **Cost:** see that page.
- **Test:** `Windows.ABacklogWaitsAtItsPeersWithNothingUnacknowledged`, and the script.
