# Bug 607: a gateway that got its folder by a take-over forgot a forced recovery

A tester's script gave a gateway `--data` by `--take-over` while no copy answered. The folder stayed empty, and after a restart the gateway served the history that had been given up.

Only a roster from a copy made it save the record. It now saves the inherited one before it takes the clients, and takes up a later one that its folder has.

`test_a_gateway_that_takes_over_stores_the_forced_recovery` shows it.
