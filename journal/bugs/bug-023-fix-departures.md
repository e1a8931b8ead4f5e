# Bug 23: the matcher departed from FIX 4.4

Found by earlier checks. Routing fields, long timestamps and the daily reset had been mended before, and `tests/matcher/engines_test.cpp` holds them.

One more valid message was refused: a Reject with RefMsgType, as every engine sends it. The dictionary knew that tag only as a member of a Logon's group.
It showed when the fix of bug 70 passed its unit test, whose Reject lacked the tag, and still failed on a cluster. A tag may now be in a group of one message and by itself in another.

Two leads from reading the code were real: a done order's status lacked its Account, and an order that was refused for want of room had already displaced its done namesake.

Three of FIX's session test cases were left:

- **6.** Any message answered a TestRequest. Now only a Heartbeat with its id does. So that a backlog logs nobody out, a message whose SendingTime is before the answer was due starts the wait again.
- **14m.** A limit order with no Price got a rejecting ExecutionReport. It now gets a BusinessMessageReject with reason 5, and so does such a replace.
- **19a** says to ignore a known PossResend. The standard's own text on NewOrderSingle says to acknowledge it with a status report, and no answer meets both. The matcher keeps to that text: the order
  is not entered again, and silence would leave a trader that lost the first report with none.

QuickFIX's acceptance cases were not run again.

**Tests.** `Session.OnlyAHeartbeatWithItsIdAnswersATestRequest`, `Session.TheAnswerToATestRequestMayStandBehindABacklog`, `Orders.ALimitWithoutAPriceGetsABusinessMessageReject`,
`Rejects.MayNameTheTypeOfWhatTheyReject`, `Once.ADoneOrderKeepsItsAccount` and `FullHeap.ARefusedOrderLeavesItsDoneNamesakeKnown`.

**Cost.** An account that never traded lasts until its last order is forgotten.
