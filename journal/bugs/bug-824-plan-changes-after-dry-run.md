# Bug 824: force lost more than its dry run had said, if a copy went away in between

Found while reviewing the fix of [bug 603](bug-603-dry-run-promises-no-loss.md). Both runs planned alike, but each by itself. If the host of the best copy or log stopped after the dry run, the real run took an older copy.

The dry run now notes in etcd how far its plan reaches. The real run refuses to reach less, until the workload has gone on, a day has passed, or another dry run has shown the worse plan.

A tester then showed that the first fix had missed `--as`, and a dry run of force that found the workload running.

`test_force_takes_the_entries_before_a_damaged_one` and `test_a_gateway_that_takes_over_stores_the_forced_recovery` show it.
