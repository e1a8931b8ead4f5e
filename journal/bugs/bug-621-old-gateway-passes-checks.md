# Bug 621: a gateway of 0.4.0 served nobody, and passed every check

- **Found by:** a model tester of upgrades.
- **Trigger:** a gateway that was off during the upgrade starts as 0.4.0. It cannot read the records, and opens no port.
- **Cause:** `doctor` took it for an upgrade under way, and only warned. `status` did not look.
- **Fix:** [such daemons are refused](../one-protocol.md). Both commands fail, and name them.
- **Test:** `test_too_few_notaries_and_a_daemon_that_is_refused`.
