# Bug 1209: force forgot its dry run when a notary with a later note returned

- **Found by:** a model tester of the core.
- **Trigger:** between the dry run and the real one, the best copy's host goes away, and a notary that lost power last returns. The real run went on from a count of 100, where the dry run had shown 500.
- **Cause:** the fix of [bug 824](bug-824-plan-changes-after-dry-run.md) took a later note to mean that the workload had gone on, which ends a dry run's hold.
- **Fix:** the copy that force takes must be past all that the dry run saw, too.
- **Test:** the dry run's case in `tests/directory/sample_test.cpp`.
- **What is left:** a dry run that says "nothing lost" notes no copy's end. Its hold still ends for a copy that is past the note which it saw, once a later note turns up.
