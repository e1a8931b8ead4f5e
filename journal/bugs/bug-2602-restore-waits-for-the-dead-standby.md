# Bug 2602: a restored workload blames its dead standby

- **Found by:** the set-up of bug 801's script.
- **How it showed:** both witnesses' hosts share a disk. All hosts restart, and the standby's comes back with an empty disk of its own and no room for a witness. The workload stayed `holding: waiting for standby`, where 59e814cd served.
- **Cause:** the wait is right, and its reason was wrong. The cluster now has a second disk, so replies wait until a witness is on it ([W6](../shared-disks.md)). 59e814cd served from one disk, which is bug 606.
  No swap has a floor until two disks have the image. So the dead standby stays in the record, its filled successor cannot join, and `status` named the first replica that did not answer.
- **A wrong guess:** that the dead standby counted as able to keep a stopgap log. 200 simulated power cuts with a dead or empty standby, in any order and under a full log, all came back without a change.
- **Not chosen:** to serve from one disk while the other is too small. A full disk would then excuse W6.
- **Fix:** while only a witness can help, `status` passes over the standby, and names the shared disk and each host's refusal. Replies go on by themselves once there is room.
- **Tests:** `SharedDisk.ARestoreOnOneDiskNamesThatAndGoesOnOnceAnotherHasRoom`, which failed, and `RestoreUnderLoad.NothingWaitsForAStandbyThatIsDeadOrEmpty`.
