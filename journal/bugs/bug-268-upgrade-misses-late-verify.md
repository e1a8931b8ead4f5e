# Bug 268: an upgrade missed a `verify` that ended just as it began

- **Found by:** the model that fixed [254](bug-254-upgrade-settles-dispute.md), by reading.
- **Cause:** only the command knew of `--keep-primary`. The primary took any difference that was known at its start as one that the operator had accepted.
- **Fix:** the request carries the flag, and the primary goes by that.
- **Test:** `Upgrade.NorOneThatItsCommandHadNotSeen` fails without the fix.
- **Cost:** one more field in an upgrade's request.
