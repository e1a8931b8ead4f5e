# Bug 263: a primary that was too far from its replicas held output for ever

- **Found by:** a model tester of the clients' record, who gave the primary's host a round trip of 80 ms.
- **Cause:** no answer came within the lease of 60 ms, so nothing was released. But answers did come, so the primary never invited a takeover.
- **Fix:** it does after 20 s in which no replica had a lease, if it hears two, so that the delay seems to be its own. A new replica that is being filled counts.
- **Test:** `Distance.AFarPrimaryGivesWay` and `SoDoesOneThatHasLostItsStandby` fail without the fix.
- **Cost:** such a delay still holds output for 20 s, or twice that if a restore goes to the same host. A queue that has held all output for 20 s now costs a failover. Hosts that are all that far apart still cannot serve, and change roles every 20 s.
