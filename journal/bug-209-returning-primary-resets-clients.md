# Bug 209: a primary that came back from a cut reset the clients of healthy gateways

- **Found by:** a model tester's check of the clients' record, with a primary that was cut off for 7 s while etcd was down.
- **Cause:** its own cut counted as the gateways' silence. It retired them as soon as its replicas answered, which was before their next dial.
- **Fix:** a primary that hears no replica on another host retires nobody until 3 s after that.
- **Tried:** on paper, moving each gateway's deadline. A restored primary waits for that deadline, and would never go on if its witness died meanwhile.
- **Test:** `TwoGateways.APrimaryThatWasCutOffItselfGivesThemTimeToReturn`, seen to fail without the fix.
- **Cost:** after such a cut, or the loss of both replicas, a dead gateway's connections close up to 3 s later.
