# Bug 10316: a restore of etcd brought back old drains

**Found by** a model tester.

**How it showed.** The only running gateway closed its ports, and a primary moved back to a host that could have been stopped.

**Cause.** A drain was a bare key, believed whatever its age.

**Fix.** Each drain and each undoing also writes `drain-set/NAME`. If neither key is later than the restore's mark, the daemon writes back what it last knew, which it keeps in its data folder. A counter in the key would also have caught a roll-back that leaves no mark, but 0.6.0's commands write none, and one from a clock would let a daemon overrule the operator.

**Cost.** A drain that a stopped daemon never saw did not outlast a restore, until bug 13602 was fixed. Other hosts believe the old key until the drained one has reached etcd again.

**Tests.** `RestoredEtcd.BringsBackNoDrainAndLosesNone`. The tester's script is `tests/fixed_bugs/bug_10316_restored_etcd_brings_back_old_drains.py`.
