# Bug 10905: a trader that answered every TestRequest was refused for fills without a receipt

- **Found by:** a model tester. Of 1,600 orders of 1,000 fills each, about 1,000 were refused.
- **Cause:** a session in the line got no TestRequest, and its receipts waited behind its orders.
- **Fix:** it gets TestRequests, and its next turn looks through the waiting input for the answer. The look stops at a gap, a Reject, a ResendRequest, a SequenceReset or a Logon, since a receipt that overtook one of those could free a fill that was never read.
- **Rejected:** letting the orders wait for the receipt, which is behind them.
- **Tests:** `WaitingReceipt.*`.
