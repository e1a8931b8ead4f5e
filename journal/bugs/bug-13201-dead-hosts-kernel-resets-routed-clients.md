# Bug 13201: a killed primary's kernel reset every routed IPv6 client

- **Found by:** a model tester.
- **Seen:** on hosts with two cards, 20 of 20 connections ended.
- **Cause:** the kernel answered segments that found no socket, and its resets left by the other card, where no filter runs.
- **Fix:** those resets now have inner numbers, which a client ignores ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** none.
- **Test:** `SharedHost.WhatGoesAroundTheFilterAcknowledgesNothing`, in which a killed primary's resets reach the client.
