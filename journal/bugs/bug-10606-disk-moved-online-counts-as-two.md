# Bug 10606: a volume that moved under a running host counted as its old disk

- **Found by:** a model tester.
- **How it showed:** a minute after `btrfs replace` both witnesses were on one disk, and the state was `protected`.
- **Cause:** a host looked at its devices once, as it started. And a primary whose hosts had a disk each never read their entries again.
- **Fix:** a host looks every 2 s, and primaries and standbys hear of it in its notary's beats, with no need of etcd. A look that lacked descriptors is thrown away. See [A disk says what it is](../disks-own-word.md).
- **Cost:** a few reads of sysfs and `mountinfo` every 2 s.
- **Tests:** `test_a_witness_tells_of_its_move_though_etcd_has_its_old_disk`.
