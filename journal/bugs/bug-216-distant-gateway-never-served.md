# Bug 216: a gateway 300 ms from the hosts was never served

- **Found by:** a model tester of the gateway, as a lead. It showed with every packet delayed, and `status` said `protected`.
- **Cause:** a dial had 500 ms for TCP's handshake and TLS's together, which take two round trips.
- **Fix:** one that is connected by then gets 1 s more. Gateways at 300 and 450 ms are now served, through a failover too.
- **Tried:** on paper, a longer wait for the connection itself. After a cut heals, that would leave every link waiting for the kernel's second SYN. So a round trip must stay under 500 ms.
- **Test:** `LinkTest.APeerThatHasConnectedGetsTimeForTwoLongRoundTrips`, seen to fail without the fix.
- **Cost:** a dial to a frozen host ends after 1.5 s, and not 0.5. If the only gateway is that far, its first dial may cause one needless failover.
