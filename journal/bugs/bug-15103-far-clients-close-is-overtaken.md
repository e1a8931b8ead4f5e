# Bug 15103: after an outage, a far client's close behind 40 kB was overtaken

- **Found by:** a model tester, in [windows from one budget](../windows-from-one-budget.md).
- **Seen:** beside 1,000 idle connections, a client with a round trip of 250 ms wrote 40 kB in an outage and closed. A request that came 2 s later ran first.
- **Cause:** its window had to double several times, in one round trip each, and the guest waited a fixed 500 ms.
- **Fix:** a successor times each peer's answer to its probes, up to 500 ms. The guest waits while some peer's input has grown by a segment within two such round trips and 200 ms, for up to 20 round trips more than before. A peer that is still sending then is served before the others.
- **Not chosen:** lending all 256 KiB at once. The peer's congestion window starts from one segment after its timeout, so the rounds would remain.
- **Cost:** after an outage the guest waits two round trips for everybody, and up to 10 s more for a far client that never pauses. A peer whose first probes were lost counts as far.
- **What is left:** a peer that pauses for longer than that, as after repeated losses, or whose round trip is over a second.
- **Test:** `Successor.WaitsForAFarPeerForAsLongAsItsBacklogComesInRounds`, and the script.
