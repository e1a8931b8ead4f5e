# Bug 1700: a restored primary counted on a dead standby's log, and held replies for good

- **Found by:** a model tester, in 4 of 81 power cuts under a guest with large epochs and a backlog.
- **How it showed:** all hosts returned, and the workload stayed `holding: waiting for standby h5; resyncing standby h2`.
- **Cause:** the restored primary had one sound witness, and its own log began after the last entry known to be doubled, so it could keep no stopgap log. The dead standby was still in sync, and `logged_beside` took it for one that could.
  So the primary believed that it could release. Its guest ran, and filled the log of 16 MiB in mid-epoch. A full log makes way for a repair only while nothing can be released, and a replica joins only at an epoch's end.
- **Fix:** a standby that has failed does not count as able to log.
- **Test:** `RestoreUnderLoad.ADeadStandbyKeepsNoLog`, which hung in 10 of 40 seeds before and none of 300 after, and the mutation `count-on-a-dead-standbys-log`. It was not reproduced again on real hosts.
- **Wrong guesses:** that the restore had to land on the dead standby's host; any host does. And a first scenario with large epochs only after the cut passed 200 seeds: a restore brings the last 8 MiB of the log, which reached back far enough unless the epochs before the cut were large too.
