# Bug 13701: a restart passed a long load from a mapping

**Fixed.** A model tester found it in 0.6.0, and in the fix of bug 10802.

An engine's thread mapped its journal, checked it for 4.5 s, and then lacked memory. The restart had succeeded by then, and order numbers were given again.

A mapped file counted as read, and ccr gave up on a thread that computes with no doubt if all was read. That is now always a doubt, so a server that computes for good needs `--force`. [When a start ends](../when-a-start-ends.md) has the rule.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
