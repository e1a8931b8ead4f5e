# Bug 10101: a device with an `ingress` qdisc lost acknowledged input

- **Found by:** a model tester.
- **Seen:** `create`, `status` and `doctor` passed. A cut-off primary acknowledged a request, and its successor lacked it.
- **Cause:** such a qdisc has one list of filters for both directions, so nothing filtered what left. A segment left unless the filter stopped it.
- **Fix:** sockets use numbers that only the filter turns into the wire's, and each host proves that a frame passes its filters ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** see there. Such a host is refused.
- **Test:** `SharedHost.WhatGoesAroundTheFilterAcknowledgesNothing`, and `Proofs.FailWhileTheFiltersAreBypassedOrTheirPlaceIsTaken`.
