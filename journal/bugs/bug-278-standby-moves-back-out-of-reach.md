# Bug 278: a standby kept moving back to a host that a gateway cannot reach

- **Found by:** a model reader of the fix for [bug 238](bug-238-unreached-standby-stays.md).
- **Cause:** one search moved the standby off that host, and the other moved it home again. Each round cost two resyncs, and about 12 s without protection.
- **Fix:** the primary's host remembers the hosts that a standby has left for that reason, and moves none back there. A repair may still use them.
- **Test:** `test_a_standby_does_not_move_back_to_a_host_that_the_gateways_missed` fails without the fix. `Moves.OnlyAWitnessReturnsToAHostThatAGatewayMissed` has the rule.
- **Cost:** once the path is mended, the standby returns only after a drain, a repair or a move of the primary.
