# Bug 10102: another tool's tcx program switched the gate off

- **Found by:** a model tester.
- **Seen:** as in bug 10101, with a tcx program that passes every packet, or a tc filter ahead of ccr's.
- **Cause:** those run first, and their verdict skips ccr's filter.
- **Fix:** that of bug 10101 ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)). It names no tool, so it holds for others too.
- **Cost:** clients of a primary whose filter is bypassed wait until an operator acts. `status` and `doctor` say why.
- **Test:** `SharedHost.WhatGoesAroundTheFilterAcknowledgesNothing`.
