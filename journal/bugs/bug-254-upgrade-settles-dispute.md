# Bug 254: `resize` and `upgrade` chose between copies that differ

- **Found by:** a model tester of the operator's tools.
- **Cause:** they make all new copies from the primary's, and cleared the dispute. So an outvoted primary won in silence, and both right copies were deleted.
- **Fix:** they refuse, as does `apply --upgrade`, and the primary gives up one during which a dispute opens. `--keep-primary` makes the choice.
- **Tried:** on paper, a refusal with no flag. A guest that keeps making undeclared stores never settles on the primary's state, and an upgrade is its cure.
- **Test:** `HostsWord.AnUpgradeChoosesBetweenCopiesThatDifferOnlyIfToldTo` and `Upgrade.DoesNotSettleADifferenceThatIsFoundMeanwhile` were seen to fail without the fix.
- **Cost:** one flag. Its first form left [bug 268](bug-268-upgrade-misses-late-verify.md).
