# Bug 281: a new witness outvoted the last good copy

- **Found by:** a model tester of the core. After `verify` had found the primary outvoted, the witness's host restarted, and `verify` ran again.
- **Cause:** the new witness was a copy of the primary, and counted as a second vote. So the standby, which alone had the replicas' state, was replaced.
- **Fix:** a standby that was in the majority is not outvoted by copies that were not. The choice stays the operator's.
- **Test:** `Outvoted.ANewWitnessDoesNotOutvoteTheStandby` fails without the fix. The tester's script passes.
- **Cost:** none. After the switchover, protection still needs another `verify`, which replaces that witness. Without `--no-wait` the command waits 30 s for that, and exits with 1.
