# Bug 11: a copy trusted an etcd that was restored within 2 s of its last contact

- **Found by:** earlier checks.
- **Cause:** only a longer silence made a copy doubt its record.
- **Fix:** that of [10](bug-010-restored-etcd-late-host.md), since no connection outlasts a restore.
- **Test:** the scenario `AStandbyThatWasAwayForAMomentDoesNotTakeOverFromASnapshot`, and `RestoredEtcd.DoesNotConfirmASwapThatIsTheFirstToReachIt`.
- **Cost:** that of 10.
