# Bug 116: with a full heap, most traders could not log on to cancel

Found by a model tester of the known bugs. 61 of 200 could.

**Cause.** Connections had only the chunks that they had taken before the heap filled.

**Fix.** They draw on the reserve of bug 68, which grows by a connection's size for each session with live orders.

**Test.** `FullHeap.EveryTraderWithAnOrderCanLogOnAndCancel`. **Cost.** About 7 KiB of heap for each such session.
