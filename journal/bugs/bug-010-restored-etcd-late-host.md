# Bug 10: after a restore of etcd, a stale copy served while the current one was still booting

- **Found by:** earlier checks.
- **Cause:** a copy waited only 4 s for objections to an old record.
- **Fix:** a restore is seen itself: etcd's raft index then lies below its revision. The first to see it leaves a mark, and no copy takes over from a record that is older
  than the mark, until all of that record's members have answered. Records also carry digests of their ancestors, so that a fork is known however far it has overtaken.
- **Test:** `tests/directory/restore_test.cpp`, the scenario `AnOldWitnessWaitsForHostsThatBootLateAfterARestore`, and `tests/system/test_restored_etcd.py`.
- **Cost:** one more request after each new connection to etcd, and up to 32 numbers in a record. After a restore, a workload with an absent member waits for it, or for
  `recover --force`.
- **Rolled-back folders** leave no such sign. The [roll call](bug-008-rolled-back-disk.md) covers most of that: a restarted witness waits for a recorded host, whose disk has any later
  record that its primary or standby knew (`LateHosts.AHostsDiskShowsThatEtcdsFoldersWereRolledBack`).
- **What that left open in 0.4.0:** all of etcd's folders are rolled back, one member had gone on without the others, and all who know that are away. Those that are present, and etcd, are then
  exactly as after a power cut that this member did not survive.
- **Closed by** [notaries](../notaries.md). No member goes on until a quorum of hosts has its record on disk, so the two runs differ on some disk that any later quorum includes.
  Whoever finds an older record in etcd puts the later one back, with no operator. The mark and the digests remain only for records without notaries.
- **Tests now:** `Promise.Number10EtcdsFoldersAreRolledBackWhileAllWhoKnowAreAway`, and `ANotaryThatHasForgottenASwapMakesNoMajorityForItsRival`, in which a disk goes back with etcd.
- **Price:** after a power cut, four of five notaries must return.
