# Bug 11811: one client of an address kept a gateway from its port

- **Found by:** a model tester.
- **Seen:** a gateway on `0.0.0.0` could not listen again while the address had a client.
- **Cause:** leaving repair mode clears `SO_REUSEADDR`.
- **Fix:** it is set again.
- **Cost:** none.
- **Test:** `SharedHost.AClientLeavesThePortToOtherListeners`.
