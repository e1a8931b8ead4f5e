# Bug 221: after etcd was restored, `backup` read a deleted workload of the same name

- **Found by:** a model tester of the operator's tools.
- **Cause:** it asked the hosts for the last record of the workload that the old etcd named, and not whether the name had passed to another.
- **Fix:** it judges rivals as `recover` does, and refuses if that would ask, or leave this one alone.
- **Test:** `HostsWord.BackupDoesNotChooseBetweenNamesakesOnceEtcdHasGoneBack` fails without the fix.
- **Cost:** such a backup needs `recover` first.
