# Bug 208: a reset amid a connection freed a fill that it had never carried

- **Found by:** a model tester of the clients. The fill went to a dead gateway, and the trader reset its numbers on its next connection before it had asked for the gap.
- **Cause:** such a reset took every fill that was ever sent to have arrived. One that stood beyond a gap, or crossed the reset, could be lost in the same way.
- **Fix:** that exception is gone. Every reset brings each fill that has no receipt.
- **Test:** `Delivery.AResetAmidAConnectionRepeatsEachFillWithNoReceipt`, seen to fail without the fix. It replaces a test that asserted the exception, and two others no longer rely on it.
- **Cost:** after such a reset the last second's fills come twice, with PossResend and the same ExecID.
