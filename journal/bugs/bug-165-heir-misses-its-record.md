# Bug 165: a primary's death just after an upgrade cost 1.4 s

- **Found by:** the simulator, when another change drew other random numbers.
- **Cause:** a replica reads etcd when a heartbeat names a later record, but only once in 20 ms, and it stopped watching for an announced swap once it had reconciled. If its one read came before the swap and the new primary died at once, it learned that it was the standby a second later.
- **Fix:** it watches until it has the announced record, reconciled or not.
- **Test:** `Protected.AStandbyReadsARecordThatADeadPrimaryAnnounced`. `Upgrade.ThePrimaryMayDie` showed it by chance. The first fails without the fix.
- **Cost:** none.
