# Bug 36: plain `recover` refused after a power cut and the loss of etcd

- **Found by:** earlier checks.
- **Cause:** only all members together prove that a record is the last, and those in memory were gone.
- **Fix:** hosts keep the last record of their primaries and standbys in `records/`, and answer for them.
- **Test:** `test_plain_recover_needs_only_whole_disks`, and `Recovery.HostsAnswerForCopiesThatWereInMemory`. Two older tests demanded the refusal. They now remove those
  files first, as on a host of 0.3.2, and demand the same.
- **Cost:** a new small file for each workload. A primary waits up to 100 ms for it when it records a new witness.
