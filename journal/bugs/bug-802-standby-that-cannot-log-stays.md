# Bug 802: a standby that cannot log is never replaced

- **Found by:** a tester's script. It came with the fix of [bug 601](bug-601-descriptors-pass-for-dead-disk.md).
- **How it shows:** the disk of the standby's host is full. Replies flow, but the workload stays `unprotected` beside idle hosts, until that disk is mended or its host drained. `create`, `upgrade`, `resize` and `switchover` may wait for protection in vain, and then fail.
- **Cause:** nothing replaces a standby for `Readiness::kNoLog`, and placement does not know of it.

- **Fix:** `UnfitCopies` moves it after 5 s. A disk that stalls for 3 s starts no resync, which the unfinished fix did. See [readiness](../readiness.md).
- **Test:** `Unfit.*` and `test_a_standby_leaves_a_full_disk`.
