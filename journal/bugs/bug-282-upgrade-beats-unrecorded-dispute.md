# Bug 282: an upgrade settled a difference that etcd had not recorded yet

- **Found by:** a model tester of the fixes for [254](bug-254-upgrade-settles-dispute.md) and [268](bug-268-upgrade-misses-late-verify.md), with etcd refusing writes while `verify` ran.
- **Cause:** an upgrade or resize looked only at the record's dispute. Once etcd took writes again, its swap went before the primary's note, and both right copies were replaced.
- **Fix:** it also goes by what the primary has found.
- **Test:** `Upgrade.NorOneThatEtcdHasNotTakenYet` was seen to fail without the fix.
- **Cost:** none.
