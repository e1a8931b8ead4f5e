# Bug 712: a slow upgrade undid a resize and a set

A tester's script showed it. `upgrade` read the Spec, spent seconds on its files, and then sent the old memory and destinations as if they had been asked for.

It now sends only what differs, together with the Spec that it checked. The command and the host both refuse if the workload has another by then. `apply` passes the Spec of its plan, and `set` checks the workload's id each time that it looks the name up.

Test: `test_a_slow_upgrade_does_not_undo_a_resize_that_overtakes_it`.
