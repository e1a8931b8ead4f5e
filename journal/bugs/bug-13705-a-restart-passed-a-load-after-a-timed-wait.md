# Bug 13705: a restart passed a load after a timed wait

**Fixed.** A model tester found it in 0.6.0, and in the fix of bug 13302.

An engine's thread waited a second on a condition variable, and then failed to load. The restart had succeeded, though no file was read, since only a sleep counted once the program listened.

Now any timed wait counts, and an event loop's too while nothing is read. A server with timers that reads none of its files needs `--force`. [When a start ends](../when-a-start-ends.md) has the rule.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
