# Bug 10601: a witness that moved to the other's disk counted as a second disk, for good

- **Found by:** a model tester.
- **How it showed:** a host was killed, its folder moved, and it started within 5 s with no way to etcd. The state stayed `protected`, and after that disk's loss even force found no copy.
- **Cause:** the primary asked a host only if etcd did not list it, and so believed the dead process's entry.
- **Fix:** every host tells its devices and rack in its notary's answers. The primary asks before the swap that names a new or restarted replica. See [A disk says what it is](../disks-own-word.md).
- **Cost:** one round trip, on a link that is usually open, before such a swap.
- **Tests:** `test_a_witness_tells_of_its_move_though_etcd_has_its_old_disk`, and `Roster.AHostsOwnWordOnItsDiskAndRackCountsForMoreThanItsEntry`.
