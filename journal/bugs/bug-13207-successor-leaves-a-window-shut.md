# Bug 13207: a successor did not reopen a shut window

- **Found by:** a model tester.
- **Seen:** a client that had waited 15 s at a full window stayed silent for 8 s after a failover.
- **Cause:** the probe counted as having told the window, and so did output that the peer already had. A peer takes no window from a segment with an old number. The model's TCP did, which hid this.
- **Fix:** neither counts. A successor tells each peer its window once that has answered, and again after 100 ms if nothing has come. The model follows RFC 9293 in this.
- **Cost:** up to two more ACKs for each connection in a takeover.
- **Test:** `Windows.ASuccessorOpensOneThatItsPeerTakesForShut`, `GateTest.OutputThatThePeerHasTellsItNoWindow`, and the script.
