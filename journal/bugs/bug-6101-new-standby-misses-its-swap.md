# Bug 6101: a standby that had just joined took a second to take over

- **Found by:** the simulator, by a scenario that kills a host in the first moment of `protected`.
- **Cause:** the primary died between the swap and its next heartbeat. A copy that no record named, as far as it knew, read etcd only after a second of silence.
- **Fix:** it reads the record once after 100 ms.
- **Test:** `Unfit.AStandbyWhoseSwapWasThePrimarysLastActTakesOverAtOnce`.
