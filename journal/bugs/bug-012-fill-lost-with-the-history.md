# Bug 12: others' orders wrapped the history, and an absent trader's fill was never sent

Found by earlier checks. Six seconds of another session's orders were enough. The resend gave a gap fill, and a status request said Rejected, CumQty 0.

**Cause.** One ring held every session's reports, and one queue every done order.

**Fix.** A fill is also a record in its session's own queue, and keeps its order from being retired. An order is accepted only once there are slots for all the fills that it will cause.
A fill goes when its trader answers a later TestRequest, which is the only receipt that FIX has. That request is sent once a fill is a second old, and before a Logout is confirmed.
Every fill without a receipt outlasts a reset of the numbers, and comes with PossResend under its old ExecID. `ccr-load` passes over such fills of an earlier run.

At first only fills that were never sent outlasted ResetSeqNumFlag, which lost those sent to a dead gateway. A second try took the trader's Logout, or its last message before the daily reset, as a receipt.
Neither shows what it has read: a trader that logs out while output is held, and gives up waiting, has read nothing.

Rejected: keeping only the fills made while no connection was open, since the matcher learns of a dead gateway seconds late; and a cap for each session, which others' orders can pass.
A trader that never answers a TestRequest would fill the heap for everybody, so after 65,536 further messages of its own it keeps only what the ring holds.

**Tests.** `Delivery.*` in `tests/matcher/delivery_test.cpp`, `Outages.LoseNoFillAndRepeatNoOrder`, and `FullHeap.AnOrderIsRefusedWholeIfItsFillsCouldNotBeKept`.

**Cost.** 192 bytes for each fill until it is confirmed, 8 more for each report in the ring, and a TestRequest each second while a session gets fills. After a reset, a trader may get the last second's fills twice, or all of them if it answers no TestRequest.
Reports other than fills can still be lost with the ring, and get a News.
