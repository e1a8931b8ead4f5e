# Bug 1901: a clients' switch that started late cost every connection

**Fixed.** After an outage, an address reset each client that did not answer within 5 s. Those counted from the first release, whether or not a packet could pass. But a switch may start later than the hosts, or hold a port for its spanning tree. With the clients' frames dropped for 12 s, all were reset, though they had outwaited the power cut.

The 5 s now count from the first answer of any peer, old or new. Until then each has the minute of T5. Nobody is there to serve meanwhile, so only the guest's timer waits longer.

**Limit.** Clients behind a second switch that starts over 5 s after the first are still reset.

Test: `Successor.GivesAllAMinuteWhileNoneAnswers`. `EndsOneThatDoesNotAnswer` now has a second client that answers, and allows 6 s in place of 30.
