# Bug 13708: a restart took a load that reads the clock for a spin

**Fixed.** A model tester found it in 0.6.0, and in the fix of bug 10802.

An engine's thread read the clock for each record. That passed for a spin, so the start ended after 0.2 s, the load failed later, and order numbers were given again.

In a start, to watch the clock now counts as work, and one wrong sample no longer ends the wait. A server that spins on the clock alone needs `--force`. [When a start ends](../when-a-start-ends.md) has the rule.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
