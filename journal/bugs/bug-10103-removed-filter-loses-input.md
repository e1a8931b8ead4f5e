# Bug 10103: a removed filter never returned, and acknowledged input was lost

- **Found by:** a model tester.
- **Seen:** after `tc qdisc del`, no new client was served, and open connections went on with no gate.
- **Cause:** the host put the qdisc back each second, and not the programs.
- **Fix:** what goes around the gate means nothing to a client, and a filter that misses the host's proofs is attached again ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** clients wait until then: some 300 ms, and their own timers.
- **Test:** `SharedHost.WhatGoesAroundTheFilterAcknowledgesNothing`, and `Proofs.ShowAnAddressThatItsProgramsHaveGone`.
