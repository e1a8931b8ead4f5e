# Bug 617: a planned move chose between copies that differ

A tester's script showed it. `apply`, `set`, `rebalance` and `drain` looked for a dispute when they planned, and later sent the request of `ccr switchover`, which a host always let settle one.

That permission is now in the request. Only `ccr switchover` gives it, and only if the record that it read had the dispute. A host also refuses to replace a replica while one is open.

Tests: `Moving.APlannedMoveStopsAtADispute`, `Moving.OnlyASwitchoverThatKnowsOfADisputeMaySettleIt`.
