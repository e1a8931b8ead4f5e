# Bug 687: retries stayed with a gateway whose dials hang

- **Found by:** a tester, on a real cluster.
- **Seen:** a firewall dropped one gateway's packets to a peer. The program gave each dial 1.5 s, and 20 of 20 timed out.
- **Cause:** only a gateway's own error moved the route, and its kernel waits two minutes.
- **Fix:** a dial that the guest closes before it connects counts as a failure, and the gateway logs it. One that is closed before its release does not, since its gateway had no chance.
- **Test:** `Redial.GoesThroughAnotherGatewayIfTheGuestGaveUp`.
- **Cost:** a new primary does not know the dials that it inherits, so giving one of those up moves nothing.
