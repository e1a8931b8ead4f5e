# Bug 13602: a restore of etcd erased the drain of a stopped daemon

**Found by** a model tester.

**How it showed.** The backup had the drains of a stopped gateway and of a dead host. Each erased its own as it started.

**Cause.** A daemon without the file `drained` took itself to know that it was in use.

**Fix.** It keeps the revision of etcd at which it last saw a change, and overrules only keys that are no later than that. A restore keeps revisions, so this needs no clock, and no help from 0.6.0's commands.

**Cost.** A daemon that restarts with no data folder believes the backup, even if its drain was undone since. Revisions of two histories cannot be compared, so after a second restore, to a backup from before the first, it may choose wrongly.

**Tests.** `RestoredEtcd.BringsBackNoDrainAndLosesNone`. The tester's script is `tests/fixed_bugs/bug_13602_restore_undoes_a_stopped_daemons_drain.py`.
