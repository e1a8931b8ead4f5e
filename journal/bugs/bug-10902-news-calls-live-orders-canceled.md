# Bug 10902: a News said that a disconnect had canceled orders which were live

- **Found by:** a model tester. The rest of a large order was canceled, and the trader reset its numbers on the same connection. It was told that its orders were canceled when a connection ended, and its quote then traded.
- **Cause:** the Headline was chosen by the matcher's flag, and not by what had happened.
- **Fix:** a session keeps the causes of its unconfirmed cancels. The News says that all orders are canceled only if a disconnect was the one cause, and none has been entered since. Where the cause is mixed or unknown, it says that some were.
- **Cost:** the saved state has version 7, which earlier matchers refuse.
- **Test:** `Disconnect.ANewsBlamesAConnectionOnlyIfOneEndedAndNoOrderIsLeft`.
