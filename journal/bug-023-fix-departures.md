# Bug 23: the matcher departed from FIX 4.4

Found by earlier checks. Routing fields, long timestamps and the daily reset had been mended before, and `tests/matcher/engines_test.cpp` holds them.

One more valid message was refused: a Reject with RefMsgType, as every engine sends it. The dictionary knew that tag only as a member of a Logon's group.
It showed when the fix of bug 70 passed its unit test, whose Reject lacked the tag, and still failed on a cluster. A tag may now be in a group of one message and by itself in another.

Two leads from reading the code were real: a done order's status lacked its Account, and an order that was refused for want of room had already displaced its done namesake.

Session cases 6, 14m and 19 stay as [conformance.md](conformance.md) explains, since none gives a wrong or missing report. QuickFIX's acceptance cases were not run again.

**Tests.** `Rejects.MayNameTheTypeOfWhatTheyReject`, `Once.ADoneOrderKeepsItsAccount` and `FullHeap.ARefusedOrderLeavesItsDoneNamesakeKnown`.

**Cost.** An account that never traded lasts until its last order is forgotten.
