# Bug 10301: a restore dropped `--survive rack`

**Found by** a model tester.

**How it showed.** A take-over said `protected` with all four copies in one rack, and that rack's death lost every reply.

**Cause.** `Restore::plan` copied the flag's default over the backup's setting. An archive's log carried neither that setting, `--publish` nor the ports, so a later `set` of them was unknown to a restore.

**Fix.** A restore keeps the setting unless `--survive` is given, and placement refuses where it cannot be honoured. `recover --as` takes the flag too, and its settings from the last record in place of the copy's. The log's settings have all three. A dropped address and dropped hosts are now named, as destinations were.

**Cost.** To restore such a workload in a cluster with fewer than three racks takes `--survive host`.

**Tests.** `test_a_restore_survives_a_rack_unless_it_is_told_otherwise`. The tester's script is `tests/fixed_bugs/bug_10301_restore_drops_survive_rack.py`.
