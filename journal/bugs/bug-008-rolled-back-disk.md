# Bug 8: a rolled-back witness served an older history

- **Found by:** earlier checks.
- **Cause:** only gateways and a floor in etcd remembered how far output was released, and a restore waited for nobody.
- **Fix:** hosts also note that on their disks ([stored-copies.md](../stored-copies.md)). A copy that came from a disk calls the roll (`RollCall`), and goes on only once a recorded host
  that remembers the term, or a gateway that was served, has answered, and the floor covers what that one knows.
- **Tried:** letting only hosts vouch. That is exact, but a workload then stays down whenever its witness's process restarts beside a stalled primary, though gateways that saw
  everything are asking for it. It failed 3 of 8,000 seeds and two scenarios that demand service, so gateways vouch too.
- **Test:** `tests/sim/roll_call_test.cpp`, `test_any_other_disk_exposes_a_rollback`, and `test_a_witness_that_restarted_waits_for_a_disk_that_knows`.
- **Cost:** a synced note on each host, off the reply's path. If every host and gateway restarts, and neither the primary's nor the standby's host returns, it takes `ccr recover`.
- **What that left open in 0.4.0:** the gateway that vouches may itself have been out of touch since before the lost replies, while etcd was down too. Neither it nor the witness can tell
  that from a primary that died at that moment. And a rollback of under 200 ms is later than every note.
- **Closed by** a second witness and [notaries](../notaries.md), which replace the roll call. Nobody vouches any more. A witness that has not restarted holds every reply. One that has is
  believed only beside the other, and a restore takes the later of the two. While only one is in sync, each reply waits for a quorum's note, which a restore must reach.
- **Tests now:** `Promise.Number8AGatewayThatWasOutOfTouchVouchesForNoRolledBackDisk` waits, brings the hosts back and sees every reply. `ARollbackOfOneReplyIsOutvotedByTheOtherWitness`
  and `AQuorumsNoteShowsThatALoneWitnessHasGoneBack` have the shortest rollback.
- **Price:** after a power cut, a workload waits for the hosts of both its witnesses.
- **Without notaries,** during an upgrade from 0.4.0, a rollback of under 200 ms still passed. Now each reply there waits for the note of progress on the primary's own disk, which a restarted witness must hear of.
  That costs a sync after the witness's, until the workload has notaries. A disk that takes over 250 ms counts as stopped, and replies go on. The rollback is then always noticed, if the primary's and the witness's hosts are upgraded,
  though with one witness its replies are gone. `LegacyRecord.Number8ItsWitnessGoesBackByOneReply` tests it.
