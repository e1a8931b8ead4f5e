# Bug 1206: a power cut just after a takeover, with the far witness lost, needed force

- **Found by:** the simulator, when [stopgap logs](../stopgap-logs.md) were built.
- **Cause:** the takeover set the dead host's witness aside, under a floor that only the far witness had on disk. That broke W6. The other witness had every reply, but nothing showed that.
- **Fix:** while the standby asks the far witness how far it is, it also writes those epochs to its stopgap log. It sets the floor only if both are done within 3 ms. Otherwise both witnesses stay, and a second swap sets one aside, as after a silence. The new primary needs that log before its first release anyway.
- **Cost:** one more sync in a failover, or 3 ms and a second swap. Eight kills of two matchers at an address, on a crowded machine and disk, paused them for 91 to 207 ms before and 85 to 210 after, which is too noisy to show it.
- **Not chosen:** to let `recover` lower a takeover's floor. No record says which floor is one, and a second lost disk would then pass unnoticed.
- **Test:** `Stopgaps.ATakeoversFloorIsOnTwoDisks`, which was the expected failure.
