# Bug 285: plain `recover` trusted a cut-off primary whose inherited bridge had gone on without it

- **Found by:** a model reader of the planner, and then on real processes: `recover` said "with nothing lost", and a confirmed count of 207 was 7 again.
- **Trigger:** a standby takes over, inherits the bridge on the dead primary's host, and is cut off. That host returns, its bridge fills a new witness, and two other hosts serve.
  Then etcd is lost while those two are away.
- **Cause:** the planner took a bridge for idle whenever the record's primary ran. So it skipped the check of [bug 260](bug-260-heir-unknown-to-recover.md). That holds only for a primary's own bridge.
  Behind that lies the rule itself: it asked the hosts of one record whether there was another, and none of them had to know.
- **An earlier fix is lost.** It was on a branch that never landed, so this one was written anew.
- **Fix:** `recover` now needs a quorum of [notaries](../notaries.md), and a running primary excuses none. For a record of 0.4.0, the check of the bridge's host applies whoever is running.
- **Tests:** in `test_recover_does_not_trust_a_primary_that_was_cut_off_while_others_went_on` all three old hosts answer and none knows better. `recover` refuses, and every reply is served once the others are back.
  `Recovery.Bug285AnInheritedBridgeMayHaveGoneOnThoughThePrimaryRuns` has the evidence that 0.4.0 leaves.
