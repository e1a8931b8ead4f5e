# Bug 246: one trader that gave no receipts filled the heap, and everybody's orders were refused

- **Found by:** a model that reviewed the cost of the fix of [bug 223](bug-223-late-receipt-frees-unread-fills.md). On a cluster with a 64 MiB matcher, it took a silent trader 94,226 trades with itself,
  and an absent one a single resting order that another took a share at a time. Nearly all of a third's 50,000 orders were then refused.
- **Cause:** fills are kept until their receipt, and nothing bounded what one session could make the matcher keep.
- **Fix:** each session counts its kept fills. Once they hold about as much as the heap has left, its own new orders are refused. Once they hold twice that, a resting order of its that trades in part has its rest canceled.
  That report is kept as a fill of no shares, so the saved state's format stays, and the count is made again on loading.
- **Tried:** on paper. Refusing only the session's orders leaves its resting ones to add fills without end. Refusing the orders that would meet them lets an absent trader stop a symbol.
  Canceling all its orders at once takes a slot for each report, just when slots are short. A fixed limit suits only one size of heap.
- **Tests:** `Unconfirmed.*`. Three were seen to fail without the fix, and the fourth guards those with few fills. On the cluster, none of the 50,000 is refused now, and every fill arrives after a failover and an upgrade.
- **Cost:** an engine that is far behind is refused at about half of the free heap, not all of it. An absent trader can have an order canceled, at two thirds. The room is taken ahead, so the heap shows as full that much sooner.
  A trader can still fill the heap with resting orders, as before.
