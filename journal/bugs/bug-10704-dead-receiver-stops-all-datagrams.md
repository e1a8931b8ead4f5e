# Bug 10704: one receiver that was off stalled every destination

- **Found by:** a model tester.
- **How it showed:** the sound receiver got 85 datagrams a second, 13 s late, with no event.
- **Cause:** datagrams that await ARP fill their socket for 3 s at a time, and all destinations shared one queue.
- **Fix:** each has its own. The one that is furthest behind makes room, with an event. See [Datagrams are output](../datagrams-are-output.md).
- **Cost:** 16 bytes for each datagram and destination that waits.
- **Tests:** `PublisherTest.TheDestinationThatIsFurthestBehindMakesRoom`.
