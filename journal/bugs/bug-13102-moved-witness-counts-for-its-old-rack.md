# Bug 13102: a witness that moved into the primary's rack counted for its old one

- **Found by:** a model tester.
- **How it showed:** under `--survive rack`, the only outside witness restarted with the primary's `--rack` and no way to etcd. Replies flowed with every copy in one rack.
- **Cause:** an unlisted host's disk was learnt from its report, but it kept its old rack.
- **Fix:** the rack is told and believed together with the devices. See [A disk says what it is](../disks-own-word.md).
- **Cost:** that of [bug 10601](bug-10601-moved-folder-counts-as-a-second-disk.md).
- **Tests:** `Roster.AHostsOwnWordOnItsDiskAndRackCountsForMoreThanItsEntry`.
