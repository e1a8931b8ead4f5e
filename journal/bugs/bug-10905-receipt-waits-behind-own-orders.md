# Bug 10905: a trader that answered every TestRequest was refused for fills without a receipt (open)

- **Found by:** a model tester. Of 1,600 orders of 1,000 fills each, about 1,000 were refused.
- **Cause:** a session in the line got no TestRequest, and its receipts waited behind its orders.
- **Fix:** it gets TestRequests, and its next turn looks through the waiting input for the answer. The look stops at a gap, a Reject, a ResendRequest, a SequenceReset or a Logon, since a receipt that overtook one of those could free a fill that was never read.
- **What is left:** its script still failed four runs of seven. In those the first receipt counted only once the orders had run out. We suspect that it waits in the gateway, behind orders that the ration has not passed yet, where the matcher cannot look. That is not traced.
- **Rejected:** letting the orders wait for the receipt, which is behind them.
- **Tests:** `WaitingReceipt.*`, and its script in `tests/open_bugs`.
