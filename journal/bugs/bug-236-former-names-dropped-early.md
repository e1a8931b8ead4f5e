# Bug 236: ClOrdIDs that a replace had ended were forgotten too early

- **Found by:** a model tester of the clients, by reading. Shown in a unit test. A PossResend got a BusinessMessageReject in place of its order's status, and nothing traded twice.
- **Cause:** to forget a done order that had a former name, the matcher dropped every former name up to that one, however few it held.
- **Fix:** such an order goes to the back of the queue, unless the heap is full.
- **Test:** `Once.FormerNamesAreNotPushedOutByDoneOrders`, seen to fail without the fix.
- **Cost:** up to 65,536 more done orders are kept, which is 12 MiB.
