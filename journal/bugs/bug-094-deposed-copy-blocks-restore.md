# Bug 94: a deposed copy held the only room for a restore

- **Found by:** a model tester of replication.
- **Showed:** The workload stayed `down` with a whole witness and an idle host, and status named only the dead host.
- **Cause:** A restore reclaimed no spare, and its failure to find a host was dropped.
- **Fix:** If no host has other room, the witness reads itself back whole, and a spare then gives way. It does not if the witness lacks replies that etcd's floor or that host's notes know of. Status gives the obstacle.
- **Test:** `test_a_deposed_copy_makes_room_for_a_restore` and `test_a_deposed_copy_makes_no_room_for_a_damaged_witness` in `tests/system/test_tight_hosts.py`.
- **Cost:** Such a restore reads the witness twice.

The first version remembered that the witness had checked out. The second test caught it: a dead host's stale registration had caused a check before the damage, and the spare went. Each try that may take a spare now checks again.
