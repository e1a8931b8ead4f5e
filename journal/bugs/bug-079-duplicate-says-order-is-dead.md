# Bug 79: the refusal of a duplicate ClOrdID reported the live order as Rejected

Found by a model tester of the known bugs. A trader that keeps its orders by ClOrdID closed one that went on trading.

**Cause.** Every refusal was written without an order.

**Fix.** This one has ExecType Rejected, and the live order's OrderID, status and quantities.

**Test.** `Once.ADuplicateIsRefusedWithTheStateOfTheLiveOrder`. **Cost.** None.
