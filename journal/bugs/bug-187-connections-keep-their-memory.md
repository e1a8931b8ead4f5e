# Bug 187: a burst of connections took the matcher's heap for good

- **Found by:** a model that read the code, and then on a cluster. After 5,000 idle connections had come and gone, a matcher of 56 MiB took 300 orders in place of 94,400. A first guess, that resends would fail, did not show.
- **Cause:** connections had a pool of their own, which gave nothing back. The fix of [bug 81](bug-081-heap-stays-full.md) had left it out.
- **Fix:** each comes from the heap, and goes back to it. The same run then took 93,000.
- **Test:** `FullHeap.ConnectionsThatHaveClosedLeaveTheReserveWhole`.
- **Cost:** none.
