# Bug 11104: a failover at an overloaded address silenced clients for seconds

- **Found by:** a model tester.
- **Seen:** clients that heard something twice a second were silent for up to 8 s after a kill.
- **Cause:** ACKs waited behind the backlog, so the clients' timers grew to seconds, and more was unacknowledged than a filter keeps.
- **Fix:** [windows come from one budget](../windows-from-one-budget.md), which is no more than a filter keeps. Every successor hastens a peer that owes it input.
- **Cost:** see that page.
- **Test:** `Windows.ABacklogWaitsAtItsPeersWithNothingUnacknowledged`, `Successor.HastensAPeerAfterAnyTakeoverUntilItHasResent`, and the script.
