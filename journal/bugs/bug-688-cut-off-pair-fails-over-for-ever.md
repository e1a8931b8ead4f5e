# Bug 688: two hosts that no gateway reaches swap roles for ever

A tester found it. With three hosts, the gateways reached only the witness's. Nobody was served for 61 s, through 51 failovers.

A primary gives way once a gateway has come to any replica. The standby goes first, though no gateway reaches it either. It refills the old primary within a second, so the witness never gets its turn to invite a restore.

- **Fix:** a primary that gateways cannot reach first [evicts](../eviction.md) a standby that none has come to, and fills no other for 3 s. The witness then restores on its own host, which is the one known to be in reach.
- **Test:** `ThreeHosts.GatewaysThatReachOnlyTheWitnessAreServedThere`.
