# Bug 12: others' orders wrapped the history, and an absent trader's fill was never sent

Found by earlier checks. Six seconds of another session's orders were enough. The resend gave a gap fill, and a status request said Rejected, CumQty 0.

**Cause.** One ring held every session's reports, and one queue every done order.

**Fix.** A fill is also a record in its session's own queue, and keeps its order from being retired. An order is accepted only once there are slots for all the fills that it will cause.
A fill goes when its trader answers a later TestRequest, which is the only receipt that FIX has. That request is sent only once the ring has dropped the fill, or memory is short.
Fills that were never sent outlast a reset of the numbers too.

Rejected: keeping only the fills made while no connection was open, since the matcher learns of a dead gateway seconds late; and a cap for each session, which others' orders can pass.
A trader that never answers a TestRequest would fill the heap for everybody, so after 65,536 further messages of its own it keeps only what the ring holds.

**Tests.** `Delivery.*` in `tests/matcher/delivery_test.cpp`, and `FullHeap.AnOrderIsRefusedWholeIfItsFillsCouldNotBeKept`.

**Cost.** 192 bytes for each fill until it is confirmed, 8 more for each report in the ring, and a TestRequest each time the ring wraps. Reports other than fills can still be lost with the ring, and get a News.
