# Bug 802: a standby that cannot log is never replaced (open)

- **Found by:** a tester's script. It came with the fix of [bug 601](bug-601-descriptors-pass-for-dead-disk.md).
- **How it shows:** the disk of the standby's host is full. Replies flow, but the workload stays `unprotected` beside idle hosts, until that disk is mended or its host drained. `create`, `upgrade`, `resize` and `switchover` may wait for protection in vain, and then fail.
- **Cause:** nothing replaces a standby for `Readiness::kNoLog`, and placement does not know of it.
- **To fix it:** publish it in `HostInfo`, rank such hosts last, and let such a standby give way as a slow one does.

An unfinished patch does that, and moves the standby only to a host that can log. Its own test and the script passed. With it, a disk that stalls for 2 s starts a resync, which the tests of stalled disks have not met.

An earlier attempt also [tightened some tests](../attempts/blocked-refills.patch) of failed disks. Those changes have never been run.
