# Bug 825: force passed over a whole copy on a read-only disk

A tester's script made the best copy's file system read-only. Force said that no epoch of it checked out, and a client that was told 210 got 110.

The control link carries no errno, so the command took every failed salvage for damage. The host now tells damage from other errors, and force refuses on those, naming the cause.

`test_force_does_not_give_up_a_copy_that_only_fails_to_open` shows it.
