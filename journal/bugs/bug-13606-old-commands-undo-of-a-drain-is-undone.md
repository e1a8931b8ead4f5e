# Bug 13606: a daemon wrote its drain back after 0.6.0 had undone it

**Found by** a model tester.

**How it showed.** In an etcd that had once been restored, 0.6.0's `drain --undo` left an upgraded daemon drained.

**Cause.** 0.6.0 only erases `draining/`. With no key later than the restore's mark, that looked like a new restore.

**Fix.** After each restore the daemon writes `drain-set/`, also when it believes etcd.

**Cost.** None.

**Tests.** `RestoredEtcd.LetsTheLastReleaseUndoALaterDrain`. The tester's script is `tests/fixed_bugs/bug_13606_old_commands_undo_of_a_drain_is_undone.py`.
