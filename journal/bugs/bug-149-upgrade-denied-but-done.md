# Bug 149: an interrupted upgrade to the same program was denied, though it was made

- **Found by:** a model tester of the operator's tools.
- **Cause:** the command compared programs to learn the outcome.
- **Fix:** the record counts upgrades.
- **Test:** `HostsWord.AnUpgradeToTheSameProgramIsKnownByItsSwap`. It fails without the fix, and `Upgrade.ReplacesEveryCopyAndTheOldOnesGo` does if the primary does not count.
- **Cost:** a field in the record.
