# Bug 738: `protected` stood while the primary could not reach etcd

- **How it showed:** the standby's death then cost 1.7 s, since a witness had to restore a primary that was well.
- **Fix:** a report tests the primary's host too, and the primary hands over after 15 s if its standby can swap. See [readiness](../readiness.md).
- **Test:** `Unfit.APrimaryThatLacksEtcdSaysSoAndHandsOver` and `test_protection_ends_when_the_primary_is_cut_from_etcd`.
