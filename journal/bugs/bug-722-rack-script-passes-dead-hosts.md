# Bug 722: the manual's script for a rack went on past hosts that did not return

- **Found by:** a model tester of upgrades.
- **Cause:** for a host of 0.4.0 it drained and restarted. A drained host holds no copy, so every workload stayed protected without it.
- **Fix:** that branch is gone, with [rolling upgrades from 0.4.0](../one-protocol.md).
- **Test:** `test_no_client_notices` runs what is left of the script.
