# Bug 707: a time after the archive's end passed

- **Found by:** a tester's script, `field-time-after-the-archives-end`.
- **How it showed:** 8 s after the archiver died, `create --until` gave an older state and `replies` nothing, both with exit code 0.
- **Cause:** Nothing told an idle workload from an archive that had stopped.
- **Fixed:** Headers say until when the log is whole, and marks extend that while the workload is idle. A later time is an error, unless the workload was handed over. So is `--since` a time before an archive that began late or was pruned.
- **Test:** `Times.PastTheEndAreRefusedUnlessItWasHandedOver`, `Times.OfAnIdleWorkloadAreCoveredByEverFewerMarks`, `Times.BeforeWhatIsKeptAreNamed`.
