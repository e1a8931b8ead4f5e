# Bug 246: one trader that gave no receipts filled the heap, and everybody's orders were refused

- **Found by:** a model that reviewed the cost of the fix of [bug 223](bug-223-late-receipt-frees-unread-fills.md). On a cluster with a 64 MiB matcher, it took a silent trader 94,226 trades with itself,
  and an absent one a single resting order that another took a share at a time. Nearly all of a third's 50,000 orders were then refused.
- **Cause:** fills are kept until their receipt, and nothing bounded what one session could make the matcher keep.
- **Fix:** each session counts its kept fills. Once they hold about as much as the heap has left, its own new orders are refused. Once they hold twice that, so is any order that would trade with one of its resting ones.
  The count is made again on loading, so the saved state's format stays.
- **Tried:** canceling the rest of such a resting order. That harmed nobody else, but the matcher must keep what it has accepted, so it was taken out.
  On paper: refusing only the session's own orders leaves its resting ones to add fills without end, and a fixed limit suits only one size of heap.
- **Tests:** `Unconfirmed.*`. Three were seen to fail without the fix, and the fourth guards those with few fills. On the cluster, none of the 50,000 is refused now, and every fill arrives after a failover and an upgrade.
- **Cost:** an engine that is far behind is refused at about half of the free heap, not all of it. At two thirds, an absent trader's resting order stops those that would trade with it, so it still harms others, in its own symbols.
  The room is taken ahead, so the heap shows as full that much sooner. A trader can still fill the heap with resting orders, as before.
