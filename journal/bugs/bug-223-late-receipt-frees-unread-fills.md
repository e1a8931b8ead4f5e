# Bug 223: an engine that was behind in reading lost fills, and was told that none was lost

- **Found by:** a model tester of the clients. QuickFIX sent 300,000 orders faster than it booked their reports, and its gateway died. It got 232,800 fills.
- **Cause:** the fix of [bug 12](bug-012-fill-lost-with-the-history.md) took 65,536 messages without an answer as a sign that none would come, and let go of the fills that had left the history.
- **Fix:** that rule is gone. One function frees fills, and only on a receipt.
- **Tried:** on paper, dropping them only when the heap is short, or only for a trader that has never answered. Either loses the fills of one that is merely late.
- **Tests:** `Delivery.AFillWaitsForItsReceiptHoweverLateThatIs`, which replaces a test that asserted the rule, and `Outages.AFillGoesOnlyOnceItHasBeenRead`. Both were seen to fail without the fix.
  The second is a seeded run of late, resetting and spare engines, dead gateways and held output. It passed 1,500 seeds, and CI runs 16.
- **Cost:** a trader that never answers a TestRequest holds up to 384 bytes for each plain order that fills. Once the heap is full, everybody's new orders are refused until it answers.
