# Bug 286: plain `recover` chose the longer of two histories that had both answered clients

- **Found by:** a model reader of the planner, and then on real processes in 6 runs of 7. It said "with nothing lost", and 200 confirmed replies were gone.
- **Trigger:** [bug 168](bug-168-stale-last-record.md) makes two histories. The one that the recovery did not see is more than 32 swaps ahead when its hosts return.
- **Cause:** a record had digests of only 32 ancestors. Beyond those, `are_forks` looked for a recovery's note in the higher record alone, and here the lower one had it.
- **An earlier fix is lost,** with that of [bug 285](bug-285-recover-misses-heir.md), so this one was written anew.
- **Fix:** with [notaries](../notaries.md), plain `recover` cannot start a second history. Only `--force` can, and its generation outranks any version of the one that it left.
  For records of 0.4.0, `are_forks` reads the notes of both.
- **Tests:** in `test_a_forced_recovery_outlasts_a_longer_history_that_it_did_not_see` the unseen side is 130 swaps ahead. The forced side keeps every reply, also through another loss of etcd, and the other's disks stay.
  `Recovery.Bug286AForkShowsThoughTheUnseenSideIsFarAhead` has the records of 0.4.0.
- **The test found more.** A gateway that remembered the longer history ignored the forced record, whose version was lower, and served nobody. Gateways now compare generations first.
