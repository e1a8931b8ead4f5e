# Bug 11712: with source routing, no client behind a router could connect

- **Found by:** a model tester.
- **Seen:** it got no SYN-ACK, while `doctor` passed.
- **Cause:** the owner's raw sockets had no source address, so the host's rule did not match.
- **Fix:** they are bound to the workload's address.
- **Cost:** none.
- **Test:** `SharedHost.ItsRoutesBySourceServeAFarClient`.
