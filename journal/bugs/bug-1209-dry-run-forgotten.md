# Bug 1209: force forgot its dry run when a notary with a later note returned

- **Found by:** a model tester of the core.
- **Trigger:** between the dry run and the real one, the best copy's host goes away, and a notary that lost power last returns. The real run went on from a count of 100, where the dry run had shown 500.
- **Cause:** the fix of [bug 824](bug-824-plan-changes-after-dry-run.md) took a later note to mean that the workload had gone on, which ends a dry run's hold.
- **First fix:** the copy that force takes had to be past all that the dry run saw, too. But a dry run that says "nothing lost" notes no copy's end, so force still lost 200 of 500 once a later note turned up.
- **Fix:** nothing guesses whether the workload has gone on. A dry run binds until another, a forced recovery or its day's end, and only `is_safe` and `reach` are compared. The stored `noted` is ignored.
- **Cost:** a force within a day of an unrelated dry run needs a new one.
- **Test:** `EtcdSample.ADryRunBindsUntilAForcedRecovery`.
