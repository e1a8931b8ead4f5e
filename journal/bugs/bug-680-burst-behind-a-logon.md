# Bug 680: costly orders behind a Logon halted the workload

- **Found by:** a model that tested as a trader. 430 fill-or-kill orders against 700,000 prices waited behind a Logon, and the workload went down.
- **Cause:** they all ran in one call of the timer, which took the blame for the hang.
- **Fix:** each is cheap now ([bug 681](bug-681-fill-or-kill-burst.md)), and a connection that has overdrawn the shared credit waits for a turn, in whichever callback its input runs. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Conduct.ABurstOfLargeOrdersTakesTurns`.
